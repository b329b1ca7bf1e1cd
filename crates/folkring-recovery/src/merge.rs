//! Builds the first snapshot of a new log generation from shards that have stopped at different entries.
//!
//! Every touched shard stores a transaction whole, so a shard that is ahead can supply the loops that it shares with
//! one that is behind. Suppose that shard A has entry 8 and shard B only entry 7:
//!
//! ```text
//! entry 8    revision 50 touches A      kept
//!            revision 51 touches B      lost, unless A has hints for B; it was never acknowledged
//!            revision 52 touches A, B   kept and given to B, unless it depends on a revision after 50
//! ```
//!
//! The [`cut`](crate::cut) decides about the transactions after a lost one. What each shard lacks becomes its retained slices
//! in the snapshot. Slices beyond the shard's end differ from those of the lost log, so they get indexes of the new generation.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use bytes::Bytes;
use folkring_book::Revision;
use folkring_consensus::log::EntryLog;
use folkring_wire::batch::{
    CommittedBatch, Control, EntryExcerpt, LogGeneration, Position, Record, TransactionReader,
    TransactionWriter, slice_batch,
};
use folkring_wire::recovery::{ExcerptFilter, LogExcerpt};
use folkring_wire::sequencer::entry::AppliedState;
use folkring_wire::sequencer::membership::Membership;
use folkring_wire::sequencer::snapshot::Snapshot;
use folkring_wire::{ClusterMap, NodeId, ShardId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::coverage::{LogRange, covers_entries, covers_revisions};
use crate::cut::remove_dependents;
use crate::outdated_shards::{check_unconfirmed_writes, find_outdated_start, merge_missed_entries};
use crate::reading::Reading;
use crate::survey::{ShardExtent, Survey};

/// By the node that stores them.
pub(crate) type Excerpts = BTreeMap<NodeId, LogExcerpt>;
/// What survives of the requested transactions, by log index.
pub(crate) type Entries = BTreeMap<u64, CommittedBatch>;

pub(crate) fn build_snapshot(
    reading: &Reading,
    log: &EntryLog,
    membership: Membership,
) -> Result<Snapshot, String> {
    let &Reading { ref survey, ref filter, ref excerpts, ref first_map, generation, .. } = reading;
    let suffix = select_proven_suffix(survey, filter, excerpts, log);
    let retained_slices = survey.shards.keys().flat_map(|&shard_id| log.get_retained_slices(shard_id));
    let slices =
        excerpts.values().chain([&suffix]).flat_map(|excerpt| &excerpt.slices).chain(retained_slices);
    let is_outdated = |shard_id: &ShardId| survey.outdated_shards.contains(shard_id);
    let ends =
        survey.shards.iter().filter(|(shard_id, _)| !is_outdated(shard_id)).map(|(_, extent)| extent.end);
    let first_index = ends.clone().map(|end| end.index).min().expect("a shard owns slots");
    // This sequencer's log can be the snapshot of an earlier attempt, which no shard has followed.
    let is_same_log = |position: &Position| {
        LogGeneration::from_index(position.index) == LogGeneration::from_index(first_index)
    };
    let ends = ends.chain([log.applied().position]).filter(is_same_log);
    let last = ends.max_by_key(|end| end.index).expect("a shard owns slots");
    let hints = excerpts.values().flat_map(|excerpt| &excerpt.hints);
    let hinted_slices = hints.clone().flat_map(|(_, slices)| slices);
    let slices = slices.chain(hinted_slices.filter(|slice| slice.position.index <= last.index));
    let mut slices = Vec::from_iter(slices.filter(|slice| is_same_log(&slice.position)));
    if !survey.outdated_shards.is_empty() {
        check_unconfirmed_writes(survey, excerpts)?;
        let hinted_slices =
            hints.filter(|(shard_id, _)| is_outdated(shard_id)).flat_map(|(_, slices)| slices);
        let logged_slices = survey.states.keys().flat_map(|replica| &excerpts[replica].slices);
        let end_index = LogGeneration::from_index(first_index).first_index();
        slices.extend(logged_slices.chain(hinted_slices).filter(|slice| slice.position.index < end_index));
    }
    let mut entries = merge_slices(slices.into_iter())?;
    let (logged_survey, mut survey) = (survey, survey.clone());
    let cut = remove_dependents(&survey.map, &mut survey.shards, &mut entries);
    let survey = &survey;
    let ends = survey.shards.iter().filter(|(shard_id, _)| !is_outdated(shard_id));
    let first_index = ends.map(|(_, extent)| extent.end.index).fold(first_index, u64::min);
    let missed_entries = merge_missed_entries(survey, &entries, first_index);
    let base_index = first_index - missed_entries.len() as u64;

    let renumber = |position: Position| Position {
        index: generation.first_index() + (position.index - base_index),
        revision: position.revision,
        hash: renumber_hash(position.hash, generation),
    };
    let own_end = log.applied().position;
    let last_generation = LogGeneration::from_index(last.index.max(own_end.index));
    let revision = generation.compute_start_revision(last_generation, last.revision.max(own_end.revision));
    if revision.epoch() != last.revision.epoch() {
        return Err(format!(
            "too few revisions remain in the epoch of revision {}; restore a backup",
            last.revision
        ));
    }
    let position = renumber(Position { index: last.index + 1, revision, ..last });
    let mut first_map = ClusterMap::clone(first_map);
    first_map.extension.recovery_cuts.extend(cut.map(|cut| (cut, revision)));
    let state = build_state(survey, log.applied(), &Arc::new(first_map), position, membership);
    let mut retained = BTreeMap::new();
    for (&shard_id, extent) in &survey.shards {
        let slices = if is_outdated(&shard_id) {
            let start = find_outdated_start(survey, excerpts, &entries, shard_id)?;
            let missed = (missed_entries.iter().zip(base_index + 1..))
                .filter(|&((&key, _), _)| key > extent.get_end_key())
                .map(|((_, entry), index)| (index, entry));
            let later = entries.range(first_index + 1..).map(|(&index, entry)| (index, entry));
            let mut own_entries = entries.clone();
            own_entries.retain(|&index, _| index <= extent.end.index);
            for (index, entry) in missed.chain(later) {
                let position = renumber(Position { index, ..entry.position });
                own_entries.insert(position.index, CommittedBatch { position, ..entry.clone() });
            }
            build_slices(&own_entries, &start, extent, &state, std::convert::identity)
        } else {
            let start = find_covered_start(logged_survey, excerpts, &suffix, log, shard_id)?;
            build_slices(&entries, &start, extent, &state, renumber)
        };
        check_dependencies(shard_id, extent, &slices, survey.advice)?;
        retained.insert(shard_id, slices);
    }
    Ok(Snapshot::new(state, retained))
}

pub(crate) fn renumber_hash(hash: u64, generation: LogGeneration) -> u64 {
    xxh3_64_with_seed(&hash.to_le_bytes(), generation.0)
}

/// The entries that this sequencer does not know to be committed, as far as a replica has the same hash.
fn select_proven_suffix(
    survey: &Survey,
    filter: &ExcerptFilter,
    excerpts: &Excerpts,
    log: &EntryLog,
) -> LogExcerpt {
    let slice_positions = excerpts.values().flat_map(|excerpt| &excerpt.slices).map(|slice| slice.position);
    let positions = slice_positions.chain(survey.states.values().map(|state| state.get_end()));
    let committed: BTreeSet<_> = positions.map(|position| (position.index, position.hash)).collect();
    let mut batches = log.list_uncommitted_batches();
    while batches.pop_if(|last| !committed.contains(&(last.position.index, last.position.hash))).is_some() {}
    let mut suffix = LogExcerpt::default();
    batches.iter().for_each(|batch| suffix.append_batch(filter, batch));
    suffix
}

/// Requires that every transaction is known which a shard beyond `shard_id` may share with it. Returns the earliest
/// position of one of its replicas after which all of its surviving transactions are known.
fn find_covered_start(
    survey: &Survey,
    excerpts: &Excerpts,
    suffix: &LogExcerpt,
    log: &EntryLog,
    shard_id: ShardId,
) -> Result<Position, String> {
    let (&ShardExtent { start, stable_end, logged_end, end, map_version, .. }, sequencer) =
        (&survey.shards[&shard_id], log.vote().raft_id.node_id());
    let retained_ranges = (excerpts.values().flat_map(|excerpt| &excerpt.hints))
        .filter(|(hinted_id, _)| *hinted_id == shard_id)
        .filter_map(|(_, slices)| LogRange::from_slices(slices))
        .chain(LogRange::from_slices(log.get_retained_slices(shard_id)))
        .filter(|range| range.get_last_generation() == LogGeneration::from_index(end.index));
    let list_log_ranges = |is_source: &dyn Fn(NodeId) -> bool| {
        let sources = (excerpts.iter())
            .filter(|&(&source, _)| source == sequencer || is_source(source))
            .map(|(_, excerpt)| excerpt);
        BTreeSet::from_iter(sources.chain([suffix]).map(LogRange::from_excerpt))
    };
    let mut retained_ranges = BTreeSet::from_iter(retained_ranges);
    let all_ranges = &list_log_ranges(&|_| true) | &retained_ranges;
    // Hints after a lost map omit the slots that this map took from the shard. The excerpts of the logs include them.
    retained_ranges.retain(|range| range.is_reachable(&all_ranges, end));
    let list_shard_ranges =
        |other_id| &list_log_ranges(&|source| survey.is_replica_of(source, other_id)) | &retained_ranges;
    // The shard ends with the newest map, and no map that it has missed can have made it the owner of a slot that it does
    // not hold. So only the first map and one with a time floor must precede the transactions after them.
    let can_skip_maps = |last: Position| {
        let mut floors = survey.map.extension.time_floors.iter();
        map_version > 0 && !floors.any(|(revision, _)| (end.revision..last.revision).contains(&revision))
    };
    // Only the other shard's logs list the loops that it shares, but the log of any shard has the maps.
    let find_missing_kind = |other_id: ShardId, last: Position| {
        if !covers_revisions(&list_shard_ranges(other_id), end, last) {
            return Some("loops");
        }
        (!can_skip_maps(last) && !covers_entries(&all_ranges, end, last)).then_some("cluster maps")
    };
    // A shard that was just added has no slots, and can be anywhere in the log.
    let has_slots = |extent: &ShardExtent| extent.slots.iter().next().is_some();
    let later_shards = survey.shards.iter().filter(|(_, other)| other.end.revision > end.revision);
    for (&other_id, other) in later_shards.filter(|_| has_slots(&survey.shards[&shard_id])) {
        let was_empty = other.map_version == map_version && !has_slots(other);
        if !was_empty && let Some(missing_kind) = find_missing_kind(other_id, other.end) {
            return Err(format!(
                "shard {shard_id} ends at revision {} and shard {other_id} at {}, and no log still lists the \
                 {missing_kind} between them; {}",
                end.revision, other.end.revision, survey.advice
            ));
        }
    }
    let own_ranges = list_shard_ranges(shard_id);
    let covered_start =
        [start, stable_end].into_iter().find(|&start| covers_entries(&own_ranges, start, end));
    // The excerpt of the replica that reaches `end` includes its whole suffix.
    covered_start.or((stable_end.revision == logged_end.revision).then_some(logged_end)).ok_or_else(|| {
        format!(
            "no replica of shard {shard_id} can read its log from revision {} to {}; {}",
            stable_end.revision, logged_end.revision, survey.advice
        )
    })
}

fn merge_slices<'a>(slices: impl Iterator<Item = &'a CommittedBatch>) -> Result<Entries, String> {
    let mut entries = BTreeMap::<u64, (CommittedBatch, BTreeMap<Revision, Record>)>::new();
    let mut copies = Vec::new();
    for slice in slices {
        let (first, records) =
            entries.entry(slice.position.index).or_insert_with(|| (slice.clone(), BTreeMap::new()));
        if first.position != slice.position {
            let positions = [first.position, slice.position];
            return Err(format!("the nodes have different logs, at {positions:?}; restore a backup"));
        }
        first.remove_dependencies();
        insert_records(records, &slice.transactions);
        copies.extend(slice.get_dependencies());
    }
    // Only a leader of storage format 4 has written copies.
    for &EntryExcerpt { index, revision, log_time, ref transactions } in copies {
        // No shard has the entry, so it gets a position of the new generation, and its hash is never compared.
        let position = Position { index, revision, hash: 0 };
        let entry = CommittedBatch {
            previous: position,
            position,
            log_time,
            control: None,
            transactions: Bytes::new(),
        };
        insert_records(&mut entries.entry(index).or_insert((entry, BTreeMap::new())).1, transactions);
    }
    Ok(entries
        .into_iter()
        .map(|(index, (first, records))| (index, encode_records(first, &records)))
        .collect())
}

/// Returns `entry` with `records` as its transactions.
pub(crate) fn encode_records(entry: CommittedBatch, records: &BTreeMap<Revision, Record>) -> CommittedBatch {
    let mut writer = TransactionWriter::default();
    records.values().for_each(|record| writer.append_record(record));
    CommittedBatch { transactions: writer.into_bytes(), ..entry }
}

pub(crate) fn insert_records<'a>(records: &mut BTreeMap<Revision, Record<'a>>, transactions: &'a [u8]) {
    let mut reader = TransactionReader::new(transactions);
    while let Some((record, _)) = reader.take_record() {
        records.insert(record.revision, record);
    }
}

fn build_state(
    survey: &Survey,
    own_state: &AppliedState,
    first_map: &Arc<ClusterMap>,
    position: Position,
    membership: Membership,
) -> AppliedState {
    let mut state = own_state.clone();
    let furthest = survey.states.values().max_by_key(|replica| replica.get_end().index);
    let is_newer = |index| index > own_state.index() || own_state.is_awaiting_first_leader();
    if let Some(replica) = furthest.filter(|replica| is_newer(replica.get_end().index)) {
        (state.log_time, state.id_horizon, state.fill_horizon) =
            (replica.log_time, replica.id_horizon, replica.fill_horizon);
        for entry in &replica.suffix.entries {
            state.log_time = entry.batch.log_time;
            state.apply_control(&entry.batch.control);
        }
    }
    state.start_generation(position, first_map, membership);
    state
}

/// Consecutive slices from `start` to `state`. One of them ends exactly at the shard's end.
fn build_slices(
    entries: &Entries,
    start: &Position,
    ShardExtent { end, slots, .. }: &ShardExtent,
    state: &AppliedState,
    renumber: impl Fn(Position) -> Position,
) -> Vec<CommittedBatch> {
    let later_entries = entries.range((Excluded(start.index), Unbounded));
    let mut slices: Vec<_> = later_entries.map(|(_, entry)| slice_batch(entry, slots)).collect();
    slices.retain(|slice| !slice.transactions.is_empty() || slice.control.is_some());
    let last = CommittedBatch {
        previous: *end,
        position: state.position,
        log_time: state.log_time,
        control: Some(Control::Map(state.map.clone())),
        transactions: Bytes::new(),
    };
    let kept_count = slices.partition_point(|slice| slice.position.index <= end.index);
    slices[kept_count..].iter_mut().for_each(|slice| slice.position = renumber(slice.position));
    if slices[..kept_count].last().map_or(start, |slice| &slice.position) != end {
        let log_time = slices.get(kept_count).unwrap_or(&last).log_time;
        slices.insert(kept_count, CommittedBatch { position: *end, log_time, control: None, ..last.clone() });
    }
    slices.push(last);
    let mut previous = *start;
    slices.iter_mut().for_each(|slice| slice.previous = std::mem::replace(&mut previous, slice.position));
    slices
}

/// Requires that the shard has, or will receive, each offer version that a transaction of `slices` replaces.
fn check_dependencies(
    shard_id: ShardId,
    extent: &ShardExtent,
    slices: &[CommittedBatch],
    advice: &str,
) -> Result<(), String> {
    let mut revisions = BTreeSet::new();
    for transaction in slices.iter().flat_map(CommittedBatch::decode_transactions) {
        for change in
            transaction.changes.iter().filter(|change| extent.slots.contains(change.offer_id.slot()))
        {
            let version = change.previous_version;
            if version > extent.end.revision && !revisions.contains(&version) {
                return Err(format!(
                    "shard {shard_id} cannot complete the transaction at revision {}, because no disk has \
                     version {version} of offer {}; {advice}",
                    transaction.revision, change.offer_id
                ));
            }
        }
        revisions.insert(transaction.revision);
    }
    Ok(())
}
