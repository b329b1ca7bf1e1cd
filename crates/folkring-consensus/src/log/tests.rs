use std::sync::Arc;

use folkring_role::NodeConfig;
use folkring_storage::{LogPosition, MemoryFileSystem};
use folkring_test_support::build_context;
use folkring_wire::batch::{CommittedBatch, LogGeneration, Position};
use folkring_wire::sequencer::snapshot::Snapshot;
use folkring_wire::{Role, Settings, ShardId};

use super::{EntryLog, write_records};

/// A record has less than 2 GiB, and the slices of a recovery can have any size.
#[test]
fn first_snapshot_of_a_generation_is_stored_in_pages_and_counts_only_when_complete() {
    const PAGE_BYTES: usize = 4 << 10;
    const SLICE_COUNT: u64 = 50;
    let context =
        &mut build_context(Role::Sequencer, Settings { fetch_bytes: PAGE_BYTES, ..Settings::default() });
    let config = NodeConfig {
        node_id: context.node_id,
        map: context.map().clone(),
        settings: context.settings.clone(),
        file_system: Arc::new(MemoryFileSystem::new(0)),
        seed: 0,
        is_first_start: false,
    };
    let build_slice = |index| CommittedBatch {
        previous: Position { index: index - 1, ..Position::default() },
        position: Position { index, ..Position::default() },
        log_time: 0,
        control: None,
        transactions: vec![index as u8; PAGE_BYTES / 3].into(),
    };
    let expected = Vec::from_iter((1..=SLICE_COUNT).map(build_slice));
    let mut log = EntryLog::open(context, &config).unwrap();
    let mut state = log.applied().clone();
    let position = Position { index: LogGeneration(1).first_index(), ..Position::default() };
    state.start_generation(position, &Arc::default(), Default::default());
    let snapshot = Snapshot::new(state, [0, 1].map(|index| (ShardId(index), expected.clone())).into());

    // A crash loses the snapshot's own record.
    log.install_snapshot(context, snapshot.clone());
    log.queued_records.pop();
    write_records(&log.log, &log.queued_records).unwrap();
    log = EntryLog::open(context, &config).unwrap();
    assert_eq!((log.applied().index(), log.list_retained_slices().count()), (0, 0));

    log.install_snapshot(context, snapshot);
    write_records(&log.log, &log.queued_records).unwrap();
    log = EntryLog::open(context, &config).unwrap();
    assert_eq!(log.applied().position, position);
    assert!([0, 1].into_iter().all(|index| log.get_retained_slices(ShardId(index)) == expected));
    let record_sizes = log.log.read_from(LogPosition::default()).map(|record| record.unwrap().payload.len());
    assert!(record_sizes.max().unwrap() < 2 * PAGE_BYTES);
}
