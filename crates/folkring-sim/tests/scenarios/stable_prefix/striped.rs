//! Hints and recoveries in a cluster whose sequencers have no transactions.

use folkring_sim::{CrashKind, MILLISECOND, SECOND, SimulationConfig};
use folkring_wire::{NodeId, Role};

use crate::fixture::{Fixture, expect_commit, run_configured_scenario};
use crate::stable_revision::{lose_all_logs_and_recover, post_to_other_shards};
use crate::surviving_disks::block_log;

pub fn list_log_servers(fixture: &Fixture) -> Vec<NodeId> {
    let nodes = fixture.cluster.map.nodes.iter();
    nodes.filter(|(_, spec)| matches!(spec.role, Role::LogServer(_))).map(|(&node_id, _)| node_id).collect()
}

fn use_stripes(config: &mut SimulationConfig) {
    config.shrink_retention();
    config.set_wide_layout(2, 0);
}

/// Commits the loop, which the first offer's shard does not receive.
fn commit_partial_loop(fixture: &mut Fixture) -> folkring_book::Revision {
    fixture.run_for(SECOND);
    block_log(fixture, fixture.get_replicas().into());
    let revision = fixture.cluster.log.get_last_revision().next();
    fixture.submit_proposal(Some(fixture.gateways[0]));
    fixture.run_for(50 * MILLISECOND);
    revision
}

#[test]
fn log_is_truncated_while_a_shard_lags_and_that_shard_still_receives_its_loop() {
    for is_log_lost in [false, true] {
        run_configured_scenario(use_stripes, |fixture| {
            let revision = commit_partial_loop(fixture);
            post_to_other_shards(fixture, 20 * SECOND);
            for sequencer in fixture.list_sequencers() {
                assert!(fixture.cluster.get_process_counter(sequencer, "sequencer_log_truncations") > 10);
            }
            if is_log_lost {
                lose_all_logs_and_recover(fixture);
            } else {
                // Their buffers still have the log.
                fixture.cycle_power([fixture.list_machine_logs(), list_log_servers(fixture)].concat());
                fixture.cluster.clear_faults();
                fixture.wait_until_healthy();
                fixture.assert_branch_reached("sequencer_retained_slices_served");
            }
            assert_eq!(expect_commit(fixture.execute_proposal(None)).revision, revision);
            fixture.assert_loop_cleared_once();
        });
    }
}

#[test]
fn lagging_shard_catches_up_from_its_hints_after_every_copy_of_a_body_is_lost() {
    run_configured_scenario(
        |config| config.set_wide_layout(2, 0),
        |fixture| {
            let revision = commit_partial_loop(fixture);
            fixture.run_for(3 * SECOND);
            fixture.cycle_power(fixture.cluster.list_nodes(Role::Proxy));
            fixture.cycle_power(fixture.list_machine_logs());
            for node_id in list_log_servers(fixture) {
                fixture.cluster.crash_node(node_id, CrashKind::PowerLoss);
                fixture.cluster.get_damaged_disk(node_id).wipe_disk();
            }
            fixture.cluster.clear_faults();
            fixture.wait_until_healthy();
            fixture.assert_branch_reached("sequencer_copied_hints_served");
            assert_eq!(expect_commit(fixture.execute_proposal(None)).revision, revision);
        },
    );
}
