//! Corruption of a sequencer's log that is found while its process runs.

mod read_errors;

use folkring_book::{Operation, Revision};
use folkring_sim::{CrashKind, Envelope, SECOND, Workload};
use folkring_storage::FileSystem;
use folkring_wire::stream::FetchRequest;
use folkring_wire::{Message, NodeId};

use crate::fixture::{Fixture, read_file, run_scenario};

const MARKER: &str = "corrupt this entry";

/// Logs a post on the first offer's shard, corrupts it in the log of `sequencer`, and makes that node read it.
fn corrupt_new_entry(fixture: &mut Fixture, sequencer: NodeId) {
    let mut terms = Workload::create_terms(fixture.offers[0].member_id, 1);
    terms.client_reference = MARKER.into();
    let (request, gateway) = (fixture.workload.create_request(Operation::Post(terms)), fixture.gateways[0]);
    fixture.submit_write(&request, None);
    fixture.run_for(3 * SECOND);
    let disk = fixture.cluster.get_damaged_disk(sequencer);
    for name in disk.list_files().unwrap() {
        let contents = read_file(disk, &name);
        if let Some(offset) = contents.windows(MARKER.len()).position(|bytes| bytes == MARKER.as_bytes()) {
            disk.corrupt_byte(&name, offset as u64).unwrap();
        }
    }
    let message = Message::FetchLog { tag: 0, request: FetchRequest::AfterRevision(Revision(0)) };
    fixture.cluster.deliver_message(Envelope { from: gateway, to: sequencer, message });
}

#[test]
fn sequencer_that_finds_corruption_keeps_voting_while_another_is_down() {
    for damaged_index in 0..2 {
        run_scenario(|fixture| {
            let sequencers = fixture.list_sequencers();
            fixture.cluster.crash_node(sequencers[2], CrashKind::PowerLoss);
            corrupt_new_entry(fixture, sequencers[damaged_index]);
            fixture.run_workload(30, SECOND);
            fixture.assert_loop_cleared_once();
            fixture.assert_branch_reached("sequencer_log_repairs");
        });
    }
}

#[test]
fn corrupt_entry_that_a_shard_needs_is_copied_again_rather_than_truncated() {
    run_scenario(|fixture| {
        let sequencer = fixture.list_sequencers()[0];
        fixture.get_replicas()[1..]
            .iter()
            .for_each(|&replica| fixture.cluster.set_disk_stalled(replica, true));
        corrupt_new_entry(fixture, sequencer);
        fixture.run_for(20 * SECOND);
        fixture.assert_branch_reached("sequencer_corrupt_log_erased");
        assert!(!fixture.cluster.collect_counters().contains_key("sequencer_log_repairs"));
    });
}
