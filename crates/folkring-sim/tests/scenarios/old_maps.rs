//! Gateways whose cluster map is outdated. The front end checks tokens against that map's revocations.

use folkring_book::{Refusal, WriteRequest, WriteResult};
use folkring_gateway::{ReadError, ReadRequest};
use folkring_sim::{MessageFate, SECOND, SimulationConfig};
use folkring_wire::admin::AdminCommand;
use folkring_wire::{Message, NodeId, Role};

use crate::fixture::{Fixture, carries_log, expect_commit, expect_rejection, run_scenario};

fn revoke_token(fixture: &mut Fixture) {
    let command = AdminCommand::RevokeToken { token_id: "1".into(), expires_at: u64::MAX };
    let gateway = fixture.gateways[1];
    fixture.execute_read(ReadRequest::Admin(command), Some(gateway)).unwrap();
    fixture.run_for(SECOND);
}

fn restart_with_first_map(fixture: &mut Fixture, gateway: NodeId) {
    let machine_id = fixture.get_machine(gateway);
    fixture.cycle_power([gateway]);
    fixture.cluster.reset_machine_map(machine_id);
}

fn assert_refuses_until_recovery(fixture: &mut Fixture, gateway: NodeId) {
    assert_eq!(fixture.execute_proposal(Some(gateway)), WriteResult::Refused(Refusal::Unavailable));
    let read = fixture.build_read(Some(fixture.offers[0].version));
    assert_eq!(fixture.execute_read(read, Some(gateway)), Err(ReadError::Unavailable));
    fixture.execute_read(ReadRequest::ClusterStatus, Some(gateway)).unwrap();
    fixture.cluster.clear_faults();
    fixture.wait_until_healthy();
    expect_commit(fixture.execute_proposal(Some(gateway)));
}

#[test]
fn gateway_that_is_cut_off_from_revocations_refuses_requests() {
    run_scenario(|fixture| {
        let gateway = fixture.gateways[0];
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            envelope.to == gateway
                && (carries_log(&envelope.message)
                    || matches!(envelope.message, Message::Map(_) | Message::RequestedMap(_)))
        });
        revoke_token(fixture);
        fixture.run_for(11 * SECOND);
        assert_refuses_until_recovery(fixture, gateway);
    });
}

#[test]
fn gateway_that_restarts_with_an_old_map_serves_nothing_until_it_has_the_revocations() {
    run_scenario(|fixture| {
        let gateway = fixture.gateways[0];
        revoke_token(fixture);
        fixture.intercept_messages(MessageFate::Drop, |envelope| {
            matches!(envelope.message, Message::Map(_) | Message::RequestedMap(_))
        });
        restart_with_first_map(fixture, gateway);
        fixture.run_for(SECOND);
        assert_refuses_until_recovery(fixture, gateway);
    });
}

#[test]
fn leader_sends_the_map_to_a_node_that_reaches_no_peer() {
    run_scenario(|fixture| {
        let gateway = fixture.gateways[0];
        revoke_token(fixture);
        fixture.cluster.network.set_filter(move |envelope| match envelope.message {
            Message::Map(_) | Message::RequestedMap(_) if envelope.to == gateway => {
                MessageFate::DeliverAndHold
            }
            _ if envelope.from == gateway => MessageFate::Drop,
            _ => MessageFate::Deliver,
        });
        restart_with_first_map(fixture, gateway);
        fixture.run_for(3 * SECOND);
        assert!(!fixture.cluster.network.take_held_messages().is_empty());
    });
}

/// Until the leader refuses a batch, the proxies lack the revocation too.
#[test]
fn write_and_linearizable_read_fail_on_a_gateway_that_lacks_an_acknowledged_revocation() {
    run_scenario(|fixture| {
        let (gateway, other_gateway) = (fixture.gateways[0], fixture.gateways[1]);
        let drop_maps = |fixture: &mut Fixture, includes_proxies: bool| {
            let proxies = fixture.cluster.list_nodes(Role::Proxy);
            fixture.intercept_messages(MessageFate::Drop, move |envelope| match envelope.message {
                Message::Map(_) | Message::RequestedMap(_) => includes_proxies || envelope.to == gateway,
                _ if includes_proxies && proxies.contains(&envelope.to) => carries_log(&envelope.message),
                _ => envelope.to == gateway && carries_log(&envelope.message),
            })
        };
        drop_maps(fixture, true);
        let revoked = WriteRequest { subject: "revoked".into(), ..fixture.proposal.clone() };
        let command =
            AdminCommand::RevokeSubject { subject: revoked.subject.clone(), issued_before: u64::MAX };
        fixture.execute_read(ReadRequest::Admin(command), Some(other_gateway)).unwrap();
        let request_index = fixture.submit_write(&revoked, Some(gateway));
        fixture.run_for(SECOND / 10);
        drop_maps(fixture, false);
        fixture.run_for(SECOND / 10);
        assert_eq!(
            fixture.clients.get_result(request_index),
            Some(&WriteResult::Refused(Refusal::Unavailable))
        );
        expect_commit(fixture.execute_proposal(Some(gateway)));
        let read = fixture.build_read(None);
        assert_eq!(fixture.execute_read(read.clone(), Some(gateway)), Err(ReadError::Unavailable));
        fixture.cluster.clear_faults();
        fixture.execute_read(read, Some(gateway)).unwrap();
        fixture.assert_branch_reached("sequencer_batches_refused_for_revocations");
    });
}

#[test]
fn retry_of_a_committed_write_fails_on_an_isolated_machine_that_lacks_the_revocation() {
    for seed in 0..3 {
        let mut fixture = Fixture::new(SimulationConfig::new(seed, 3, 3));
        let (gateway, other_gateway) = (fixture.gateways[2], fixture.gateways[1]);
        expect_commit(fixture.execute_proposal(Some(gateway)));
        let (machine_id, subject) = (fixture.get_machine(gateway), fixture.proposal.subject.clone());
        fixture.cluster.isolate_machine(machine_id);
        let command = AdminCommand::RevokeSubject { subject, issued_before: u64::MAX };
        fixture.execute_read(ReadRequest::Admin(command), Some(other_gateway)).unwrap();
        assert!(!matches!(fixture.execute_proposal(Some(gateway)), WriteResult::Committed(_)));
    }
}

#[test]
fn gateway_that_missed_a_revocation_refuses_a_read_at_a_named_revision() {
    let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 1));
    fixture.run_for(SECOND);
    let (outdated, current) = (fixture.gateways[0], fixture.gateways[1]);
    let (linearizable_read, revision_read) =
        (fixture.build_read(None), fixture.build_read(Some(fixture.cluster.log.get_last_revision())));
    fixture.intercept_messages(MessageFate::Drop, move |envelope| {
        envelope.to == outdated
            && (carries_log(&envelope.message)
                || matches!(envelope.message, Message::Map(_) | Message::RequestedMap(_)))
    });
    let command = AdminCommand::RevokeToken { token_id: "leaked".into(), expires_at: u64::MAX };
    fixture.execute_read(ReadRequest::Admin(command), Some(current)).unwrap();
    assert_eq!(fixture.execute_read(linearizable_read, Some(outdated)), Err(ReadError::Unavailable));
    fixture.assert_branch_reached("gateway_reads_deferred_for_revocations");
    assert_eq!(
        fixture.execute_read(revision_read, Some(outdated)),
        Err(ReadError::Unavailable),
        "a gateway that lacks a revocation refuses a read at a named revision"
    );
}

/// The gateway is cut off alone, or together with its proxy and a replica of each shard.
#[test]
fn gateway_that_missed_a_revocation_does_not_reject_a_stale_proposal() {
    for includes_machine in [false, true] {
        let fixture = &mut Fixture::new(SimulationConfig::new(0, 3, 1));
        let leader_machine = fixture.get_machine(fixture.list_sequencers()[0]);
        let mut gateways = fixture.gateways.clone();
        gateways.sort_by_key(|&gateway| fixture.get_machine(gateway) == leader_machine);
        let (outdated, current) = (gateways[0], gateways[2]);
        fixture.cancel_first_offer();
        fixture.run_for(SECOND);
        while fixture.cluster.collect_counters()["gateway_stale_filtered"] == 0 {
            expect_rejection(fixture.execute_proposal(Some(outdated)));
            assert!(fixture.cluster.now < 60 * SECOND, "the gateway never filters");
        }
        let machine_id = fixture.get_machine(outdated);
        match includes_machine {
            true => fixture.cluster.isolate_machine(machine_id),
            false => fixture.isolate_node(outdated),
        }
        let subject = fixture.proposal.subject.clone();
        let command = AdminCommand::RevokeSubject { subject, issued_before: u64::MAX };
        fixture.execute_read(ReadRequest::Admin(command), Some(current)).unwrap();
        let result = fixture.execute_proposal(Some(outdated));
        assert!(!matches!(result, WriteResult::Rejected(_)), "a revoked subject got a rejection: {result:?}");
    }
}

#[test]
fn proxy_that_missed_a_revocation_does_not_reject_a_stale_proposal() {
    let mut config = SimulationConfig::new(0, 3, 1);
    config.settings.stale_filter_entries = 0;
    let fixture = &mut Fixture::new(config);
    let (outdated, current, proxies) =
        (fixture.gateways[0], fixture.gateways[1], fixture.cluster.list_nodes(Role::Proxy));
    fixture.cancel_first_offer();
    expect_rejection(fixture.execute_proposal(Some(outdated)));
    fixture.intercept_messages(MessageFate::Drop, move |envelope| {
        (envelope.to == outdated || proxies.contains(&envelope.to))
            && (carries_log(&envelope.message)
                || matches!(envelope.message, Message::Map(_) | Message::RequestedMap(_)))
    });
    let command =
        AdminCommand::RevokeSubject { subject: fixture.proposal.subject.clone(), issued_before: u64::MAX };
    fixture.execute_read(ReadRequest::Admin(command), Some(current)).unwrap();
    let result = fixture.execute_proposal(Some(outdated));
    assert!(!matches!(result, WriteResult::Rejected(_)), "a revoked subject got a rejection: {result:?}");
    fixture.assert_branch_reached("proxy_rejections_without_lease");
}
