//! Recovers a shard that has missed the newest generation, and has no stored slices that lead there.
//!
//! Release 0.2.0 stored none, and neither does a replica with a full disk. The other shards then have its missing loops in
//! their logs, some under the indexes of the earlier generation and some under those of the later one:
//!
//! ```text
//! shard A    generation 0: ... 50, 52     generation 1: the first map ...
//! shard B    generation 0: ... 49         generation 1: 52, the first map ...
//! outdated   generation 0: ... 48         it receives 52 and the first map
//! ```
//!
//! So those entries are merged by revision. The map has the earlier recovery's cut, but not which revisions it lacked, so the logs must prove that
//! the outdated shard has no part of such a transaction.

use std::collections::{BTreeMap, BTreeSet};

use folkring_book::Revision;
use folkring_wire::ShardId;
use folkring_wire::batch::{CommittedBatch, Control, LogGeneration, Position, slice_batch};

use crate::merge::{Entries, Excerpts, encode_records, insert_records, renumber_hash};
use crate::survey::Survey;

/// An entry's revision, and the version of its map or 0. A recovery changes neither.
pub(crate) type EntryKey = (Revision, u64);

fn get_map_version(slice: &CommittedBatch) -> Option<u64> {
    if let Some(Control::Map(map)) = &slice.control { Some(map.version) } else { None }
}

/// One key for each transaction of `slice`, and one for its map.
fn list_keys(slice: &CommittedBatch) -> Vec<EntryKey> {
    let map_key = get_map_version(slice).map(|version| (slice.position.revision, version));
    slice.decode_transactions().map(|transaction| (transaction.revision, 0)).chain(map_key).collect()
}

/// The transactions and maps up to `last_index` that an outdated shard may lack. Later entries repeat the other controls.
pub(crate) fn merge_missed_entries(
    survey: &Survey,
    entries: &Entries,
    last_index: u64,
) -> BTreeMap<EntryKey, CommittedBatch> {
    let end_keys = survey.outdated_shards.iter().map(|shard_id| survey.shards[shard_id].get_end_key());
    let Some(end_key) = end_keys.min() else { return BTreeMap::new() };
    let mut merged = BTreeMap::new();
    for (_, entry) in entries.range(..=last_index) {
        let map_version = get_map_version(entry);
        let key = (entry.position.revision, map_version.unwrap_or(0));
        if key > end_key && (map_version.is_some() || !entry.transactions.is_empty()) {
            let first = CommittedBatch { control: map_version.and(entry.control.clone()), ..entry.clone() };
            insert_records(&mut merged.entry(key).or_insert((first, BTreeMap::new())).1, &entry.transactions);
        }
    }
    merged.into_iter().map(|(key, (first, records))| (key, encode_records(first, &records))).collect()
}

/// The excerpts of one shard's replicas.
struct ShardLog<'a> {
    /// They list every requested entry from this index to the shard's end.
    after_index: u64,
    slices: Vec<&'a CommittedBatch>,
}

impl<'a> ShardLog<'a> {
    fn new(survey: &Survey, excerpts: &'a Excerpts, shard_id: ShardId) -> Self {
        let own_excerpts = excerpts.iter().filter(|&(&source, _)| survey.is_replica_of(source, shard_id));
        let ranges = BTreeSet::from_iter(
            own_excerpts.clone().map(|(_, excerpt)| (excerpt.last_index, excerpt.after_index)),
        );
        let mut after_index = survey.shards[&shard_id].end.index;
        for (last_index, start_index) in ranges.into_iter().rev() {
            if last_index >= after_index {
                after_index = after_index.min(start_index);
            }
        }
        Self { after_index, slices: own_excerpts.flat_map(|(_, excerpt)| &excerpt.slices).collect() }
    }

    /// The position from which the shard continued in a generation after `generation`.
    fn find_last_position(&self, generation: LogGeneration) -> Option<Position> {
        let starts = self.slices.iter().filter(|slice| slice.starts_generation());
        starts
            .map(|slice| slice.previous)
            .find(|previous| LogGeneration::from_index(previous.index) == generation)
    }
}

/// Requires that the outdated `shard_id` and every other shard will have the same loops. Returns the earliest position of
/// one of its replicas after which all of its transactions are known.
pub(crate) fn find_outdated_start(
    survey: &Survey,
    excerpts: &Excerpts,
    entries: &Entries,
    shard_id: ShardId,
) -> Result<Position, String> {
    let (extent, log) = (&survey.shards[&shard_id], ShardLog::new(survey, excerpts, shard_id));
    let generation = LogGeneration::from_map_version(extent.map_version);
    let last_index = log.find_last_position(generation).unwrap_or(extent.end).index;
    for (&other_id, other) in
        survey.shards.iter().filter(|(_, other)| other.end.revision > extent.end.revision)
    {
        let other_log = ShardLog::new(survey, excerpts, other_id);
        let format_error = |problem: &str| {
            format!(
                "shard {shard_id} has missed the previous recovery, and {problem} shard {other_id}; {}",
                survey.advice
            )
        };
        let format_gap_error = || format_error("no log still lists its loops with");
        if other_log.after_index > last_index {
            return Err(format_gap_error());
        }
        if LogGeneration::from_map_version(other.map_version) == generation {
            continue;
        }
        let other_last =
            other_log.find_last_position(generation).filter(|last| log.after_index <= last.index);
        let other_last = other_last.ok_or_else(format_gap_error)?;
        let other_keys: BTreeSet<_> = other_log.slices.iter().copied().flat_map(list_keys).collect();
        let dropped_key = (entries.range(other_last.index + 1..=other.end.index))
            .flat_map(|(_, entry)| list_keys(&slice_batch(&slice_batch(entry, &extent.slots), &other.slots)))
            .find(|key| *key > (other_last.revision, 0) && !other_keys.contains(key));
        if let Some((revision, _)) = dropped_key {
            return Err(format_error(&format!("that has dropped its entry at revision {revision} on")));
        }
    }
    let mut starts = [extent.start, extent.stable_end, extent.logged_end].into_iter();
    (starts.find(|start| {
        (log.after_index.min(extent.logged_end.index)..=extent.end.index).contains(&start.index)
    }))
    .ok_or_else(|| format!("no replica of shard {shard_id} can read the end of its log; {}", survey.advice))
}

/// Requires that the unconfirmed writes in the machine logs of the outdated shards belong to the lost log. A replica proves
/// that with the hash of their entry or of a later one, which a recovery may have renumbered.
pub(crate) fn check_unconfirmed_writes(survey: &Survey, excerpts: &Excerpts) -> Result<(), String> {
    let applied_positions = survey.states.iter().flat_map(|(replica, state)| {
        let logged = excerpts[replica].slices.iter().flat_map(|slice| [slice.previous, slice.position]);
        logged
            .filter(|position| position.index <= state.position.index)
            .chain(state.recent_positions.iter().copied())
    });
    let mut hashes = BTreeMap::<_, BTreeSet<_>>::new();
    for position in applied_positions {
        hashes.entry(LogGeneration::from_index(position.index)).or_default().insert(position.hash);
    }
    let is_proven = |&Position { hash, .. }: &Position| {
        hashes.iter().any(|(&generation, hashes)| {
            hashes.contains(&hash) || hashes.contains(&renumber_hash(hash, generation))
        })
    };
    match survey.unconfirmed_positions.iter().find(|(_, positions)| !positions.iter().any(is_proven)) {
        Some((&replica, positions)) => {
            Err(crate::survey::describe_undecided_write(replica, positions[0].index, survey.advice))
        }
        None => Ok(()),
    }
}
