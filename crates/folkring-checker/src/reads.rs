//! Checks lookups and snapshots against the replayed book at their revision.
//!
//! The book changes only by whole transactions, so a read that equals it shows all of a loop or none.

use std::collections::BTreeMap;

use crate::Error;
use crate::book::{Book, OfferSetDigest};
use crate::event::{OfferState, Read, Status};
use crate::format::BlockKind;
use crate::history::{Location, Recording};
use crate::report::{Report, ViolationKind};
use crate::timeline::Timeline;

#[derive(Default)]
pub(crate) struct ReadIndex {
    /// The revision and location of each read, sorted.
    pub reads: Vec<(u64, Location)>,
    /// The offers that lookups name, in or outside the partition.
    pub lookup_offer_ids: Vec<u64>,
}

pub(crate) fn index_reads(recording: &Recording, timelines: &mut [Timeline]) -> Result<ReadIndex, Error> {
    let mut index = ReadIndex::default();
    for block in recording.list_blocks(BlockKind::Read) {
        let timeline = &mut timelines[block.history_index];
        block.visit_events(|location, read: Read| {
            timeline.add_observation(read.received_at_us, read.revision);
            if read.is_linearizable {
                timeline.add_bound(read.sent_at_us, read.revision);
            }
            if read.snapshot.is_none() {
                let found_offer_ids = read.offers.iter().map(|state| state.offer_id);
                index.lookup_offer_ids.extend(found_offer_ids.chain(read.missing_offer_ids));
            }
            index.reads.push((read.revision, location));
        })?;
    }
    index.reads.sort_unstable();
    Ok(index)
}

/// Checks all reads of one revision, which must be the book's.
pub(crate) fn check_reads(
    recording: &Recording,
    reads: &[(u64, Location)],
    book: &mut Book,
    report: &mut Report,
) {
    let mut snapshots: BTreeMap<_, (OfferSetDigest, bool)> = BTreeMap::new();
    for &(revision, location) in reads {
        let read: Read = recording.decode_event(location);
        let Some(page) = read.snapshot else {
            check_lookup(&read, book, report);
            continue;
        };
        let key = (revision, recording.get_history_index(location), page.snapshot_id);
        let (listed, is_complete) = snapshots.entry(key).or_default();
        *is_complete |= page.is_last;
        for state in &read.offers {
            if book.share.contains_offer(state.offer_id) {
                listed.insert_offer(state.offer_id);
                check_offer(revision, state, book, report);
            }
            record_initial_state(state, book);
        }
    }
    for ((revision, _, snapshot_id), (listed, _)) in
        snapshots.into_iter().filter(|(_, (_, is_complete))| *is_complete)
    {
        if listed != book.open_offers {
            let message = format!(
                "snapshot {snapshot_id} at revision {revision} does not list each open offer once: it has {} \
                 offers in a share of the book with {} open",
                listed.count, book.open_offers.count
            );
            report.add_violation(ViolationKind::InconsistentRead, message);
        }
        book.has_snapshot = true;
        report.counts.snapshot_count += u64::from(book.share.thread_index == 0);
    }
}

fn check_lookup(read: &Read, book: &mut Book, report: &mut Report) {
    for state in &read.offers {
        if book.share.is_routed_here(state.offer_id) {
            check_offer(read.revision, state, book, report);
        }
        record_initial_state(state, book);
    }
    for &offer_id in read.missing_offer_ids.iter().filter(|&&offer_id| book.share.is_routed_here(offer_id)) {
        if let Some(offer) = book.get_offer(offer_id) {
            let message = format!("a read at revision {} lacks offer {offer_id}: {offer:?}", read.revision);
            report.add_violation(ViolationKind::InconsistentRead, message);
        }
    }
}

fn check_offer(revision: u64, state: &OfferState, book: &Book, report: &mut Report) {
    report.counts.read_offer_count += 1;
    let expected = book.get_offer(state.offer_id);
    let is_consistent = match expected {
        Some(offer) => offer.matches_state(state),
        None if book.has_whole_feed || state.version > revision => false,
        None => state.status != Status::Open || !book.is_absence_certain(state.offer_id),
    };
    if !is_consistent {
        let message = format!("a read at revision {revision} returned {state:?}; expected {expected:?}");
        report.add_violation(ViolationKind::InconsistentRead, message);
    }
}

/// Takes the first read of an offer that predates the recorded feed as its initial state.
fn record_initial_state(state: &OfferState, book: &mut Book) {
    if !book.has_whole_feed && book.get_offer(state.offer_id).is_none() {
        book.insert_offer(state, 0);
    }
}
