//! Drains of all three machines of a shard, whose successors must copy the replicas because the log is truncated.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use folkring_gateway::ReadError;
use folkring_shard::ShardMessage;
use folkring_sim::{MILLISECOND, MessageFate, SECOND, SimulationConfig};
use folkring_wire::admin::AdminCommand;
use folkring_wire::{Message, NodeId};

use super::run_command;
use crate::fixture::Fixture;

fn start_with_truncated_log(shard_count: usize, configure: impl FnOnce(&mut SimulationConfig)) -> Fixture {
    let mut config = SimulationConfig::new(0, 9, shard_count);
    config.shrink_retention();
    config.topology.plan.storage_group_count = Some(1);
    config.settings.health_interval_ms = 200;
    configure(&mut config);
    let retention = config.settings.revision_retention_ms * MILLISECOND;
    let mut fixture = Fixture::new(config);
    for _ in 0..2 {
        fixture.run_workload(200, 10 * MILLISECOND);
        fixture.run_for(retention + SECOND);
    }
    fixture
}

fn drain_machine_of(fixture: &mut Fixture, replica: NodeId) {
    let machine_id = fixture.get_machine(replica);
    run_command(fixture, AdminCommand::DrainMachine { machine_id });
}

#[test]
fn revision_stays_readable_while_all_replicas_are_replaced() {
    let fixture = &mut start_with_truncated_log(1, |config| config.settings.revision_retention_ms = 20_000);
    let read = fixture.build_read(Some(fixture.cluster.log.get_last_revision()));
    let deadline = fixture.cluster.now + 18 * SECOND;
    fixture.post_offers(1);
    let replicas = fixture.get_replicas();
    replicas.into_iter().for_each(|replica| drain_machine_of(fixture, replica));
    while fixture.cluster.now < deadline {
        let result = fixture.execute_read(read.clone(), None);
        assert!(!matches!(result, Err(ReadError::RevisionExpired { .. })), "{result:?}");
        fixture.run_for(SECOND);
    }
    fixture.wait_until("all replicas are replaced", |simulation| {
        replicas.iter().all(|replica| !simulation.cluster.map.nodes.contains_key(replica))
    });
    fixture.assert_branch_reached("shard_rebuilds");
    fixture.recover_and_verify();
}

#[test]
fn last_replica_with_old_revisions_stays_although_it_lags() {
    let fixture = &mut start_with_truncated_log(1, |config| config.settings.revision_retention_ms = 20_000);
    let read = fixture.build_read(Some(fixture.cluster.log.get_last_revision()));
    fixture.post_offers(1);
    let replicas = fixture.get_replicas();
    replicas.into_iter().for_each(|replica| drain_machine_of(fixture, replica));
    fixture.wait_until("two replicas are replaced", |simulation| {
        replicas.iter().filter(|replica| simulation.cluster.map.nodes.contains_key(replica)).count() == 1
    });
    let machine_ids =
        replicas.map(|replica| fixture.cluster.map.nodes.get(&replica).map(|spec| spec.machine_id));
    for (node_id, spec) in fixture.cluster.map.nodes.clone() {
        fixture.cluster.set_paused(node_id, machine_ids.contains(&Some(spec.machine_id)));
    }
    fixture.run_workload(100, 10 * MILLISECOND);
    // Its health report expires too.
    let health_timeout = fixture.cluster.config.settings.health_timeout_ms * MILLISECOND;
    fixture.run_for(health_timeout);
    fixture.cluster.clear_faults();
    fixture.run_for(SECOND);
    fixture.execute_read(read, None).unwrap();
    fixture.recover_and_verify();
}

#[test]
fn concurrent_successors_of_a_shard_copy_three_different_replicas() {
    for shard_count in 1..=3 {
        let fixture = &mut start_with_truncated_log(shard_count, |config| {
            (config.maximum_disk_latency, config.settings.shard_step_count) = (20 * MILLISECOND, 2);
        });
        let sources = Rc::new(RefCell::new(BTreeMap::new()));
        let recorded_sources = sources.clone();
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            if matches!(&envelope.message, Message::Shard(bytes) if matches!(ShardMessage::decode(bytes), ShardMessage::CopyRequest { .. })) {
                recorded_sources.borrow_mut().insert(envelope.from, envelope.to);
            }
            false
        });
        for replica in fixture.get_replicas() {
            drain_machine_of(fixture, replica);
            fixture.wait_until("the replica has a successor", |simulation| {
                simulation.cluster.map.joining_nodes.values().any(|&predecessor| predecessor == Some(replica))
            });
        }
        fixture.wait_until("all joins are complete", |simulation| {
            simulation.cluster.map.joining_nodes.is_empty()
        });
        let sources = sources.take();
        assert_eq!(BTreeSet::from_iter(sources.values()).len(), 3 * shard_count, "{sources:?}");
        fixture.recover_and_verify();
    }
}

/// Each zone has two machines, so the leader's is the only host for the replicas of the other one.
#[test]
fn leader_hands_over_when_its_machine_must_receive_replicas() {
    let mut fixture = Fixture::new(SimulationConfig::new(0, 6, 2));
    let find_neighbour = |fixture: &Fixture| {
        let (map, leader) = (&fixture.cluster.map, fixture.cluster.find_leader().unwrap());
        let replica =
            fixture.get_replicas().into_iter().find(|&replica| map.get_zone(replica) == map.get_zone(leader));
        replica.map(|replica| fixture.get_machine(replica)).filter(|&id| id != fixture.get_machine(leader))
    };
    let machine_id = find_neighbour(&fixture).expect("the first leader's machine has no replica");
    let leader = fixture.cluster.find_leader().unwrap();
    fixture.run_for(5 * SECOND);
    run_command(&mut fixture, AdminCommand::DrainMachine { machine_id });
    super::run_load_until(&mut fixture, |map| super::has_only_gateway(map, machine_id));
    assert!(
        fixture
            .get_replicas()
            .iter()
            .any(|&replica| fixture.get_machine(replica) == fixture.get_machine(leader))
    );
    assert_ne!(fixture.cluster.find_leader(), Some(leader));
    fixture.recover_and_verify();
}
