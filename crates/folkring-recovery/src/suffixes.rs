//! Decides which entries of the machine logs belong to the lost log.
//!
//! A write is acknowledged before its machine logs learn of the commit, so unconfirmed entries must be kept. But a
//! machine that missed an election can hold entries that a later leader replaced:
//!
//! ```text
//! committed terms    term 2 from index 1, term 3 from index 14
//! a machine log      12 and 13 of term 2: kept        14 and 15 of term 2: dropped
//! ```
//!
//! Each replica stores where the terms up to its position start, so the furthest one decides all entries up to there.
//! An entry of the last known term is kept even if it never committed, which is one of its possible outcomes.

use std::collections::BTreeMap;

use folkring_consensus::log::EntryLog;
use folkring_wire::batch::LogGeneration;
use folkring_wire::recovery::SuffixEntry;

use crate::survey::ReplicaStates;

/// Shortens each suffix to its entries of the lost log. All `states` must be in `generation`. Returns each replica
/// whose suffix had a write that may have been either acknowledged or replaced, with the index of the last such write.
pub(crate) fn remove_replaced_entries(
    states: &mut ReplicaStates,
    log: &EntryLog,
    generation: LogGeneration,
) -> Vec<(folkring_wire::NodeId, u64)> {
    let all_terms: Vec<_> = (states.values().flat_map(|state| [&state.terms, &state.suffix.terms]).cloned())
        .chain([log.get_committed_terms()])
        .filter(|terms| !terms.starts.is_empty() && LogGeneration::from_index(terms.last_index) == generation)
        .collect();
    let terms = all_terms.iter().max_by_key(|terms| (terms.last_index, terms.starts.len()));
    let terms = terms.cloned().unwrap_or_default();
    let positions = states.values().flat_map(|state| state.recent_positions.iter().chain([&state.position]));
    let committed: BTreeMap<_, _> = (positions.copied().chain(log.list_retained_positions()))
        .filter(|position| LogGeneration::from_index(position.index) == generation)
        .map(|position| (position.index, position))
        .collect();
    let find_committed = |index| committed.get(&index).copied().or(log.positions().get_position(index));
    // A replica's position shows how far the last term has continued, if a machine log has it under that term.
    let last_term_entries = (states.values().flat_map(|state| &state.suffix.entries))
        .filter(|entry| entry.unconfirmed_term == Some(terms.get_last_term()));
    let known_index = last_term_entries
        .flat_map(|entry| [entry.batch.previous, entry.batch.position])
        .filter(|&position| find_committed(position.index) == Some(position))
        .fold(terms.last_index, |index, position| index.max(position.index));
    let is_last_term_known = committed.keys().all(|&index| index <= known_index);

    let is_in_lost_log = |SuffixEntry { batch, unconfirmed_term }: &SuffixEntry| {
        let index = batch.position.index;
        if let Some(position) = find_committed(index) {
            return Some(position == batch.position);
        }
        let later_terms = all_terms.iter().filter(|terms| index <= terms.last_index).chain([&terms]);
        let has_same_term =
            Some(later_terms.filter_map(|terms| terms.get_term(index)).next()?) == *unconfirmed_term;
        (!has_same_term || index <= known_index || is_last_term_known).then_some(has_same_term)
    };
    let mut undecided = Vec::new();
    for (&replica, state) in states {
        let entries = &mut state.suffix.entries;
        // The hash of an entry also proves its predecessors.
        let is_kept =
            |entry: &SuffixEntry| entry.unconfirmed_term.is_none() || is_in_lost_log(entry) == Some(true);
        let removed = entries.split_off(entries.iter().rposition(is_kept).map_or(0, |offset| offset + 1));
        let unproven = removed.iter().take_while(|entry| is_in_lost_log(entry).is_none());
        let last_write = unproven.filter(|entry| !entry.batch.transactions.is_empty()).last();
        undecided.extend(last_write.map(|entry| (replica, entry.batch.position.index)));
    }
    undecided
}
