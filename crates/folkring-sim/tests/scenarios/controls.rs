//! The halt, suspensions and quotas.

use folkring_book::{
    MemberId, OfferStatus, Operation, Put, Refusal, RejectionReason, WriteRequest, WriteResult,
};
use folkring_gateway::ReadRequest;
use folkring_sim::{MILLISECOND, MessageFate, RequestIndex, SECOND, SimulationConfig, Workload};
use folkring_wire::admin::AdminCommand;
use folkring_wire::map::{ControlChange, ControlCommand};
use folkring_wire::{Message, NodeId, Role};

use crate::fixture::{
    Fixture, carries_candidates, carries_log, expect_commit, expect_rejection, run_scenario,
};

pub const MEMBER: MemberId = MemberId(77);

fn build_command(fixture: &Fixture, change: ControlChange) -> ReadRequest {
    let command = ControlCommand { command_id: fixture.cluster.now, changes: vec![change] };
    ReadRequest::Admin(AdminCommand::ChangeControls(command))
}

pub fn change_controls(fixture: &mut Fixture, change: ControlChange) {
    let (command, gateway) = (build_command(fixture, change), fixture.gateways[1]);
    fixture.execute_read(command, Some(gateway)).unwrap();
}

fn create_post(fixture: &mut Fixture) -> WriteRequest {
    let operation = Operation::Post(Workload::create_terms(MEMBER, 100));
    WriteRequest { subject: "trader".into(), ..fixture.workload.create_request(operation) }
}

fn submit_post(fixture: &mut Fixture, gateway: Option<NodeId>) -> RequestIndex {
    let post = create_post(fixture);
    fixture.submit_write(&post, gateway)
}

pub fn execute_post(fixture: &mut Fixture) -> WriteResult {
    let request_index = submit_post(fixture, None);
    fixture.wait_for_result(request_index)
}

pub fn count_open_offers(fixture: &Fixture) -> usize {
    let offers = fixture.cluster.log.list_offers_at(fixture.cluster.log.get_last_revision());
    offers.filter(|offer| offer.member_id == MEMBER && offer.status == OfferStatus::Open).count()
}

/// The proxies then learn a map only from the leader's reply to a batch.
pub fn withhold_log_from_proxies(fixture: &mut Fixture) {
    let proxies = fixture.cluster.list_nodes(Role::Proxy);
    fixture.intercept_messages(MessageFate::Drop, move |envelope| {
        proxies.contains(&envelope.to) && carries_log(&envelope.message)
    });
}

#[test]
fn halt_refuses_new_writes_but_not_cancels_retries_or_reads() {
    run_scenario(|fixture| {
        let (post, fill) = (create_post(fixture), fixture.build_fill(1));
        withhold_log_from_proxies(fixture);
        let commit = expect_commit(fixture.execute_write(&post, None));
        change_controls(fixture, ControlChange::HaltMarket);
        assert_eq!(expect_commit(fixture.execute_write(&post, None)), commit);
        for round in 0..2 {
            let fill = fixture.workload.create_request(fill.clone());
            let results =
                [execute_post(fixture), fixture.execute_proposal(None), fixture.execute_write(&fill, None)];
            assert_eq!(
                results.to_vec(),
                vec![WriteResult::Refused(Refusal::MarketHalted); 3],
                "round {round}"
            );
            fixture.cancel_first_offer();
            let read = fixture.build_read(None);
            fixture.execute_read(read, None).unwrap();
            fixture.cluster.clear_faults();
            fixture.cycle_cluster_power();
            fixture.wait_until_healthy();
        }
        withhold_log_from_proxies(fixture);
        change_controls(fixture, ControlChange::ResumeMarket);
        expect_commit(execute_post(fixture));
    });
}

/// The posts reach the leader between the proposal of the map and its commit.
#[test]
fn no_post_follows_the_entry_of_a_halt() {
    run_scenario(|fixture| {
        let command = build_command(fixture, ControlChange::HaltMarket);
        let followers = fixture.list_sequencers().split_off(1);
        followers.iter().for_each(|&follower| fixture.cluster.set_disk_stalled(follower, true));
        let simulation = &mut **fixture;
        simulation.clients.submit_read(&mut simulation.cluster, command, None);
        fixture.run_for(10 * MILLISECOND);
        let last_revision = fixture.cluster.log.get_last_revision();
        let posts = Vec::from_iter((0..5).map(|_| submit_post(fixture, None)));
        fixture.run_for(10 * MILLISECOND);
        fixture.cluster.clear_faults();
        for post in posts {
            assert_eq!(fixture.wait_for_result(post), WriteResult::Refused(Refusal::MarketHalted));
        }
        assert_eq!(fixture.cluster.log.get_last_revision(), last_revision);
        change_controls(fixture, ControlChange::ResumeMarket);
    });
}

#[test]
fn halt_is_not_acknowledged_until_the_shards_have_it() {
    let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 3));
    let shards = fixture.cluster.map.list_shards().map(Role::Shard);
    let replicas = Vec::from_iter(shards.flat_map(|role| fixture.cluster.list_nodes(role)));
    replicas.iter().for_each(|&replica| fixture.cluster.set_disk_stalled(replica, true));
    let command = build_command(fixture, ControlChange::HaltMarket);
    assert!(fixture.execute_read(command.clone(), None).is_err());
    fixture.cluster.clear_faults();
    fixture.execute_read(command, None).unwrap();
}

#[test]
fn suspension_refuses_a_post_in_flight_and_loops_with_the_members_offers() {
    run_scenario(|fixture| {
        let member_id = fixture.offers[1].member_id;
        let post = fixture.workload.create_request(Operation::Post(Workload::create_terms(member_id, 100)));
        fixture.intercept_messages(MessageFate::Hold, carries_candidates);
        let (gateway, request_index) = (fixture.gateways[0], fixture.submit_write(&post, None));
        fixture.run_for(10 * MILLISECOND);
        change_controls(fixture, ControlChange::SuspendMember(member_id));
        let held_batches = fixture.cluster.network.take_held_messages();
        assert!(!held_batches.is_empty());
        fixture.cluster.clear_faults();
        held_batches.into_iter().for_each(|envelope| fixture.cluster.deliver_message(envelope));
        let result = fixture.wait_for_result(request_index);
        assert!(matches!(result, WriteResult::Refused(_) | WriteResult::Unknown(_)), "{result:?}");
        let refuse_leg = |leg_index| WriteResult::Refused(Refusal::MemberSuspended { member_id, leg_index });
        assert_eq!(fixture.execute_write(&post, Some(gateway)), refuse_leg(None));
        assert_eq!(fixture.execute_proposal(None), refuse_leg(Some(1)));
        fixture.commit_operation(Operation::CancelAll { member_id });
        assert_eq!(expect_rejection(fixture.execute_proposal(None)), RejectionReason::OfferClosed);
        expect_commit(execute_post(fixture));
        change_controls(fixture, ControlChange::ResumeMember(member_id));
        expect_commit(fixture.execute_write(&post, None));
    });
}

#[test]
fn concurrent_posts_and_puts_through_all_proxies_fill_the_quota_exactly() {
    for seed in 0..6 {
        let mut config = SimulationConfig::new(seed, 6, 3);
        config.topology.plan.proxy_count = Some(3);
        let fixture = &mut Fixture::new(config);
        change_controls(fixture, ControlChange::SetOpenOffersPerMember(Some(10)));
        let create_put = |fixture: &mut Fixture, index: usize| {
            let (offer_key, terms) = (index.to_string().into(), Workload::create_terms(MEMBER, 100));
            fixture.workload.create_request(Operation::Put(Box::new(Put {
                offer_key,
                terms,
                ..Put::default()
            })))
        };
        let first_put = create_put(fixture, 0);
        expect_commit(fixture.execute_write(&first_put, None));
        let requests = Vec::from_iter((1..60).map(|index| {
            let request = if index % 4 == 0 { create_put(fixture, index) } else { create_post(fixture) };
            let gateway = fixture.gateways[index % fixture.gateways.len()];
            fixture.run_for(seed * 50);
            fixture.submit_write(&request, Some(gateway))
        }));
        let refusal = WriteResult::Refused(Refusal::OpenOffersExceeded { member_id: MEMBER, limit: 10 });
        let refusal_count =
            requests.into_iter().filter(|&index| fixture.wait_for_result(index) == refusal).count();
        assert_eq!((count_open_offers(fixture), refusal_count), (10, 50), "seed {seed}");

        let repeated_put = create_put(fixture, 0);
        expect_commit(fixture.execute_write(&repeated_put, None));
        fixture.commit_operation(Operation::CancelAll { member_id: MEMBER });
        expect_commit(execute_post(fixture));
        change_controls(fixture, ControlChange::SetOpenOffersPerMember(None));
        fixture.recover_and_verify();
    }
}

/// Sends 200 posts per second for `duration_s` through `gateways` in turn, and returns the commits per second.
fn measure_commit_rate(fixture: &mut Fixture, gateways: &[NodeId], duration_s: usize) -> usize {
    let requests = Vec::from_iter(gateways.iter().cycle().take(200 * duration_s).map(|&gateway| {
        fixture.run_for(5 * MILLISECOND);
        submit_post(fixture, Some(gateway))
    }));
    let results = requests.into_iter().map(|index| fixture.wait_for_result(index));
    results.filter(|result| matches!(result, WriteResult::Committed(_))).count() / duration_s
}

#[test]
fn subject_gets_its_rate_through_one_gateway_or_all_also_while_a_coordinator_pauses() {
    let fixture = &mut Fixture::new(SimulationConfig::new(0, 9, 3));
    let (subject, gateways) = (create_post(fixture).subject, fixture.gateways.clone());
    change_controls(fixture, ControlChange::SetWriteRate(subject.clone(), Some(20)));
    for used_gateways in [&gateways[..], &gateways[4..5], &gateways[5..]] {
        let rate = measure_commit_rate(fixture, used_gateways, 4);
        assert!((15..=30).contains(&rate), "{rate} writes/s through {} gateways", used_gateways.len());
    }
    fixture.commit_operation(Operation::CancelAll { member_id: MEMBER });

    let coordinator = gateways[0];
    fixture.intercept_messages(MessageFate::Hold, move |envelope| {
        envelope.to == coordinator && matches!(envelope.message, Message::Quota(_))
    });
    let rate = measure_commit_rate(fixture, &gateways[1..], 6);
    assert!((15..=30).contains(&rate), "{rate} writes/s without a coordinator");
    let late_reports = fixture.cluster.network.take_held_messages();
    fixture.cluster.clear_faults();
    late_reports.into_iter().for_each(|envelope| fixture.cluster.deliver_message(envelope));
    let rate = measure_commit_rate(fixture, &gateways[1..], 3);
    assert!((15..=30).contains(&rate), "{rate} writes/s after late reports");

    change_controls(fixture, ControlChange::SetWriteRate(subject, Some(400)));
    fixture.run_for(SECOND);
    assert_eq!(measure_commit_rate(fixture, &gateways, 3), 200);
}

#[test]
fn client_waits_out_a_rate_for_longer_than_its_request_timeout() {
    let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 3));
    let subject = create_post(fixture).subject;
    change_controls(fixture, ControlChange::SetWriteRate(subject, Some(20)));
    fixture.clients.retry_policy.request_timeout_us = 5 * SECOND;
    let start = fixture.cluster.now;
    for request_index in Vec::from_iter((0..300).map(|_| submit_post(fixture, None))) {
        expect_commit(fixture.wait_for_result(request_index));
    }
    let duration_s = (fixture.cluster.now - start) / SECOND;
    assert!((10..25).contains(&duration_s), "300 posts took {duration_s} s");
    let failure_count = fixture.cluster.collect_counters()["simulated_failed_attempts"];
    assert!(failure_count < 300 * duration_s, "{failure_count} attempts failed");
}

#[test]
fn paused_subject_can_cancel_and_retry_but_not_post() {
    run_scenario(|fixture| {
        let post = create_post(fixture);
        let commit = expect_commit(fixture.execute_write(&post, None));
        change_controls(fixture, ControlChange::SetWriteRate(post.subject.clone(), Some(0)));
        assert_eq!(execute_post(fixture), WriteResult::Refused(Refusal::SubjectPaused));
        assert_eq!(expect_commit(fixture.execute_write(&post, None)), commit);
        fixture.commit_operation(Operation::CancelAll { member_id: MEMBER });
        let other_post = WriteRequest { subject: "other".into(), ..create_post(fixture) };
        expect_commit(fixture.execute_write(&other_post, None));
        change_controls(fixture, ControlChange::SetWriteRate(post.subject, None));
    });
}
