//! The cancel that follows a suspension: the cluster completes it, and a resume ends it.

use folkring_book::MemberId;
use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_sim::{MILLISECOND, MessageFate, Microseconds, SECOND, SimulationConfig};
use folkring_wire::Message;
use folkring_wire::admin::AdminCommand;
use folkring_wire::map::{ControlChange, ControlCommand};
use folkring_wire::version::{ClusterVersion, VersionRange};

use crate::controls::{MEMBER, change_controls, count_open_offers, execute_post, withhold_log_from_proxies};
use crate::fixture::{Fixture, carries_candidates, expect_commit, run_configured_scenario};

const OFFER_COUNT: usize = 5;

fn shrink_chunks(config: &mut SimulationConfig) {
    config.settings.cancel_all_chunk_size = 2;
}

/// Returns the time of the command. No gateway has asked for the cancel yet.
fn post_offers_and_suspend(fixture: &mut Fixture) -> Microseconds {
    (0..OFFER_COUNT).for_each(|_| _ = expect_commit(execute_post(fixture)));
    let started_at = fixture.cluster.now;
    change_controls(fixture, ControlChange::SuspendMember(MEMBER));
    started_at
}

fn resume_member(fixture: &mut Fixture, started_at: Microseconds) {
    change_controls(fixture, ControlChange::ResumeMember(MEMBER));
    fixture.record_suspension(MEMBER, started_at);
}

fn build_cancel() -> ReadRequest {
    ReadRequest::CancelSuspendedOffers(ClusterVersion(2).since().unwrap(), MEMBER)
}

fn count_notices(fixture: &Fixture) -> u64 {
    fixture.cluster.collect_counters().get("shard_suspension_notices").copied().unwrap_or(0)
}

#[test]
fn cancel_closes_all_offers_of_a_suspended_member_and_none_after_its_resume() {
    run_configured_scenario(shrink_chunks, |fixture| {
        withhold_log_from_proxies(fixture);
        let started_at = post_offers_and_suspend(fixture);
        let response = fixture.execute_read(build_cancel(), None).unwrap();
        assert_eq!(response, ReadResponse::CancelSuspendedOffers { was_resumed: false });
        assert_eq!(count_open_offers(fixture), 0);
        fixture.run_for(3 * SECOND);
        assert_eq!(count_notices(fixture), 0);

        resume_member(fixture, started_at);
        expect_commit(execute_post(fixture));
        for gateway in fixture.gateways.clone() {
            let response = fixture.execute_read(build_cancel(), Some(gateway)).unwrap();
            assert_eq!(response, ReadResponse::CancelSuspendedOffers { was_resumed: true });
        }
        assert_eq!(count_open_offers(fixture), 1);
    });
}

#[test]
fn cluster_completes_a_suspension_whose_gateway_crashes_before_the_cancel() {
    run_configured_scenario(shrink_chunks, |fixture| {
        let started_at = post_offers_and_suspend(fixture);
        assert_eq!(count_open_offers(fixture), OFFER_COUNT);
        fixture.cycle_cluster_power();
        fixture.wait_until_healthy();
        fixture.run_for(3 * SECOND);
        assert_eq!(count_open_offers(fixture), 0);
        resume_member(fixture, started_at);
    });
}

/// One message of the cancel is delayed until the member has been resumed and has posted again.
#[test]
fn cancel_that_is_delayed_at_any_step_closes_no_offer_after_a_resume() {
    for delay_us in (0..12).map(|step| step * 700) {
        let mut config = SimulationConfig::new(delay_us, 3, 3);
        shrink_chunks(&mut config);
        let fixture = &mut Fixture::new(config);
        let started_at = post_offers_and_suspend(fixture);
        let simulation = &mut **fixture;
        simulation.clients.submit_read(&mut simulation.cluster, build_cancel(), None);
        fixture.run_for(delay_us);
        fixture.intercept_messages(MessageFate::Hold, |envelope| {
            carries_candidates(envelope) || matches!(envelope.message, Message::Validate { .. })
        });
        fixture.run_for(10 * MILLISECOND);
        let held_messages = fixture.cluster.network.take_held_messages();
        fixture.cluster.clear_faults();
        resume_member(fixture, started_at);
        expect_commit(execute_post(fixture));
        let expected_count = count_open_offers(fixture);
        held_messages.into_iter().for_each(|envelope| fixture.cluster.deliver_message(envelope));
        fixture.run_for(3 * SECOND);
        assert_eq!(count_open_offers(fixture), expected_count, "delay_us {delay_us}");
        fixture.recover_and_verify();
    }
}

#[test]
fn notice_that_arrives_after_a_resume_closes_no_offer() {
    run_configured_scenario(shrink_chunks, |fixture| {
        fixture.intercept_messages(MessageFate::Hold, |envelope| {
            matches!(envelope.message, Message::SuspensionsIncomplete(..))
        });
        let started_at = post_offers_and_suspend(fixture);
        fixture.run_for(2 * SECOND);
        withhold_log_from_proxies(fixture);
        resume_member(fixture, started_at);
        let notices = fixture.cluster.network.take_held_messages();
        assert!(!notices.is_empty());
        notices.into_iter().for_each(|envelope| fixture.cluster.deliver_message(envelope));
        expect_commit(execute_post(fixture));
        fixture.run_for(2 * SECOND);
        assert_eq!(count_open_offers(fixture), OFFER_COUNT + 1);
    });
}

#[test]
fn shards_find_one_incomplete_suspension_among_many() {
    let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 3));
    expect_commit(execute_post(fixture));
    // The map sorts the members, and `MEMBER` is checked first in each pass. So its notices are lost until the scan has passed it.
    fixture.intercept_messages(MessageFate::Drop, |envelope| {
        matches!(envelope.message, Message::SuspensionsIncomplete(..))
    });
    let member_ids = (1_000..4_000).map(MemberId).chain([MEMBER]);
    let command =
        ControlCommand { command_id: 1, changes: member_ids.map(ControlChange::SuspendMember).collect() };
    fixture.execute_read(ReadRequest::Admin(AdminCommand::ChangeControls(command)), None).unwrap();
    fixture.run_for(1_200 * MILLISECOND);
    assert_eq!((count_open_offers(fixture), count_notices(fixture) > 0), (1, true));
    fixture.cluster.clear_faults();
    fixture.run_for(5 * SECOND);
    assert_eq!(count_open_offers(fixture), 0);
}

#[test]
fn shards_complete_a_suspension_only_from_cluster_version_2_on() {
    let build_range = |newest| VersionRange { oldest: ClusterVersion(1), newest: ClusterVersion(newest) };
    let config = SimulationConfig { initial_build: build_range(1), ..SimulationConfig::new(0, 3, 3) };
    let fixture = &mut Fixture::new(config);
    let started_at = post_offers_and_suspend(fixture);
    for machine_id in Vec::from_iter(fixture.cluster.map.machines.keys().copied()) {
        fixture.cluster.install_build(machine_id, build_range(2));
        fixture.wait_until_healthy();
    }
    fixture.run_for(3 * SECOND);
    assert_eq!((count_open_offers(fixture), count_notices(fixture)), (OFFER_COUNT, 0));
    let command = AdminCommand::FinalizeUpgrade { version: ClusterVersion(2) };
    fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
    fixture.run_for(5 * SECOND);
    assert_eq!(count_open_offers(fixture), 0);
    resume_member(fixture, started_at);
    fixture.recover_and_verify();
}
