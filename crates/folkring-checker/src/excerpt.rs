//! Reduces a feed frame to what one machine's check needs.
//!
//! Every machine of a run receives the whole feed. Recording it everywhere would make each history grow with
//! the load of all machines, although a machine verifies only its partition and its own requests.

use crate::Error;
use crate::event::{Excerpt, OfferState, Partition, Transaction};
use crate::feed::compute_digest;
use crate::partition::get_chunk_end;
use crate::writer::append_encoded;

/// Every change in `after_revision + 1..=last_revision`, as a subscriber received it.
#[derive(Clone, Copy, Debug)]
pub struct ReceivedFrame<'a> {
    pub subscriber_id: u32,
    pub received_at_us: u64,
    pub after_revision: u64,
    pub last_revision: u64,
    /// Consecutive entries with one `version` are the transaction of that revision.
    pub offers: &'a [OfferState],
}

impl ReceivedFrame<'_> {
    /// Keeps the transactions that `partition` verifies, and those with an entry for which `may_be_named`
    /// holds. It is called once for each entry, in order, and must hold for every offer that a request of this
    /// machine posted or names, from the version that the request saw.
    pub fn extract_excerpts(
        self,
        partition: Partition,
        mut may_be_named: impl FnMut(&OfferState) -> bool,
    ) -> Vec<Excerpt> {
        let Self { subscriber_id, received_at_us, .. } = self;
        let mut transactions = self.offers.chunk_by(|left, right| left.version == right.version).peekable();
        let (mut excerpts, mut first_revision) = (Vec::new(), self.after_revision + 1);
        while first_revision <= self.last_revision || transactions.peek().is_some() {
            let last_revision = self.last_revision.min(get_chunk_end(first_revision));
            // The last excerpt also takes any entry beyond the frame's range, for the check to report.
            let is_in_excerpt = |entries: &&[OfferState]| {
                entries[0].version <= last_revision || last_revision == self.last_revision
            };
            let (mut digest, mut is_ordered, mut previous_revision) = (0, true, first_revision - 1);
            let (mut encoded, is_own_chunk) = (Vec::new(), partition.contains_revision(first_revision));
            while let Some(entries) = transactions.next_if(is_in_excerpt) {
                let revision = entries[0].version;
                digest = compute_digest(revision, entries).wrapping_add(digest);
                is_ordered &= std::mem::replace(&mut previous_revision, revision) < revision
                    && revision <= last_revision;
                let mut is_kept = is_own_chunk;
                for entry in entries {
                    is_kept |= may_be_named(entry) | partition.contains_offer(entry.offer_id);
                }
                if is_kept {
                    entries.iter().for_each(|entry| append_encoded(&mut encoded, entry));
                }
            }
            excerpts.push(Excerpt {
                subscriber_id,
                received_at_us,
                first_revision,
                last_revision,
                digest,
                is_ordered,
                encoded_entries: encoded.into(),
            });
            first_revision = last_revision + 1;
        }
        excerpts
    }
}

/// Visits a transaction for each revision of `excerpt`, which ends with its chunk at the latest.
pub(crate) fn expand_excerpt(
    excerpt: &Excerpt,
    mut visit_transaction: impl FnMut(&Transaction),
) -> Result<(), Error> {
    let &Excerpt { subscriber_id, received_at_us, first_revision, last_revision, .. } = excerpt;
    let end_revision = last_revision.min(get_chunk_end(first_revision)).saturating_add(1);
    let mut transaction =
        Transaction { subscriber_id, received_at_us, revision: first_revision, offers: Default::default() };
    let mut visit_until = |transaction: &mut Transaction, revision: u64| {
        while transaction.revision < revision.min(end_revision) {
            visit_transaction(transaction);
            transaction.offers.clear();
            transaction.revision += 1;
        }
    };
    let mut remainder = &excerpt.encoded_entries[..];
    while !remainder.is_empty() {
        let entry: OfferState;
        (entry, remainder) = postcard::take_from_bytes(remainder)?;
        visit_until(&mut transaction, entry.version);
        transaction.offers.push(entry);
    }
    visit_until(&mut transaction, end_revision);
    Ok(())
}
