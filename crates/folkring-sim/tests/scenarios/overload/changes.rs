//! Changes of the leader and of the slots' owners under a load whose clients retry.

use folkring_book::{SLOT_COUNT, Slot};
use folkring_gateway::ReadRequest;
use folkring_sim::{CpuCost, MILLISECOND, SimulationConfig};
use folkring_wire::admin::AdminCommand;
use folkring_wire::{Role, ShardId};

use super::load_run::LoadRun;
use crate::fixture::Fixture;

/// Leading takes 80% of any sequencer's CPU, so the first handover never counts as helpful.
fn verify_second_slow_leader_is_replaced(delay_ms: u64) {
    let mut config = SimulationConfig::new(0, 9, 1);
    config.settings.window_entries = 1 << 16;
    let mut run = LoadRun::from_fixture(Fixture::new(config));
    run.set_cost(Role::Sequencer, 800);
    for _ in 0..2 {
        run.offer_load(1, 2_000);
        let (cluster, start_ms) = (&mut run.fixture.cluster, run.now_ms);
        let leader = cluster.find_leader().unwrap();
        cluster.network.machine_delays.insert(cluster.hosts[&leader].machine_id, delay_ms * MILLISECOND);
        while run.fixture.cluster.find_leader().is_none_or(|node_id| node_id == leader) {
            assert!(run.now_ms < start_ms + 3_000, "sequencer {leader} has been slow since {start_ms} ms");
            run.offer_load(1, 50);
        }
        run.fixture.cluster.network.machine_delays.clear();
    }
}

#[test]
pub fn second_slow_leader_is_replaced_although_it_is_busy() {
    verify_second_slow_leader_is_replaced(60);
}

#[test]
pub fn second_leader_with_20_ms_of_extra_delay_is_replaced_although_it_is_busy() {
    verify_second_slow_leader_is_replaced(20);
}

#[test]
pub fn no_write_needs_a_retry_while_half_of_the_slots_move() {
    verify_slot_move(None);
}

#[test]
pub fn no_write_needs_a_retry_while_a_slot_move_saturates_the_replicas() {
    let run = verify_slot_move(Some(CpuCost { per_message: 800, per_request: 0 }));
    assert!(run.get_p99_ms(2_000..run.now_ms, false) > 30, "no replica was saturated");
}

fn verify_slot_move(replica_cost: Option<CpuCost>) -> LoadRun {
    let mut config = SimulationConfig::new(0, 9, 2);
    config.topology.plan.storage_group_count = Some(2);
    (config.settings.revision_retention_ms, config.settings.window_entries) = (1_000, 1 << 16);
    let mut run = LoadRun::from_fixture(Fixture::new(config));
    run.policy.max_attempt_count = 1;
    let cluster = &mut run.fixture.cluster;
    let replicas = cluster.map.shards.iter().flat_map(|shard| shard.replicas);
    cluster.cpu_costs.extend(replicas.filter_map(|replica| Some((replica, replica_cost?))));
    run.offer_load(1, 2_000);
    let (first_slot, last_slot, shard_id) = (Slot(0), Slot(SLOT_COUNT as u16 - 1), ShardId(1));
    let command = AdminCommand::MoveSlots { first_slot, last_slot, shard_id };
    run.fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
    assert_eq!(run.fixture.cluster.map.slot_moves.len(), SLOT_COUNT / 2);
    while run.fixture.cluster.map.slot_owners.contains(&ShardId(0)) {
        assert!(run.now_ms < 15_000, "the move has not finished");
        run.offer_load(1, 100);
    }
    run.offer_load(1, 500);
    run.offer_load(0, 1_100);
    let failed_count = run.finished.iter().filter(|write| !write.is_committed).count();
    assert_eq!((run.pending.len(), failed_count), (0, 0));
    run
}
