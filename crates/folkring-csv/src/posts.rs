//! Posts the rows that no offer matches, unless an earlier or a concurrent import has written them.
//!
//! The request ids of those imports name the offers that got each row's terms. An offer stands for one row, however many
//! writes it had.

use folkring_book::{Offer, OfferId, OfferStatus, Revision};
use folkring_client::Client;
use futures::future::try_join_all;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::assignment::Assignment;
use crate::id_reservation::{IdState, NO_OWNER, is_id_used, read_id_state, reserve_id};
use crate::matching::{extract_terms, resolve_terms};
use crate::post_sequence::write_entry;
use crate::reader::Row;
use crate::request_ids::{format_fallback_id, format_post_id, format_terms_id, hash_terms};
use crate::terms_ids::list_writes;
use crate::{Error, Result};

/// Any offer of a reference may have had an absent row's terms in a file of release 0.2.0, and left a number unused. The
/// search allows for this many, so that its requests do not grow with the product of rows and offers.
const MAX_FORMER_ROW_COUNT: usize = 16;

/// The rows of one member and `offer_ref`, of which at least one is absent.
#[derive(Default)]
pub(crate) struct ReferenceGroup {
    rows: Vec<UnpairedRow>,
    /// The offers of the other rows, each with the hash of its row's terms. None of them stands for one of `rows`.
    paired_offers: FxHashMap<OfferId, u128>,
    /// The offers that were paired by terms alone, and are open or have a row with fills. If that row has another candidate,
    /// such an offer can stand for the last terms that an import gave it, which its owner has since replaced.
    provisional_ids: FxHashSet<OfferId>,
    /// The `offer_id` of each row that has one, with the hash of the row's terms.
    named_offers: Vec<(OfferId, u128)>,
    candidates: Vec<Candidate>,
}

struct UnpairedRow {
    row: Row,
    hash: u128,
    /// If `false`, an offer has the row's terms, but an import may have written that offer for another row.
    is_absent: bool,
}

/// An offer that has or had the terms with `hash`.
struct Candidate {
    offer_id: OfferId,
    hash: u128,
    /// The revision at which an import wrote the terms. `None` for the terms that the comparison found.
    revision: Option<Revision>,
}

/// Which rows the known candidates stand for.
struct Coverage<'a> {
    /// In the order of the file.
    missing_rows: Vec<&'a Row>,
    assigned_ids: FxHashSet<OfferId>,
    /// Whether a row names an offer that stands for another row. A further candidate could reverse that.
    has_contested_offer: bool,
}

/// A multiset of hashes of terms.
#[derive(Default)]
struct HashCounts(FxHashMap<u128, usize>);

impl HashCounts {
    /// Returns `false` if no occurrence of `hash` is left.
    fn take_one(&mut self, hash: u128) -> bool {
        self.0.get_mut(&hash).filter(|count| **count > 0).map(|count| *count -= 1).is_some()
    }
}

impl Extend<u128> for HashCounts {
    fn extend<T: IntoIterator<Item = u128>>(&mut self, hashes: T) {
        hashes.into_iter().for_each(|hash| *self.0.entry(hash).or_default() += 1);
    }
}

pub(crate) struct WriteCounts {
    pub offer_count: u64,
    /// The offers that were posted after the comparison began.
    pub added_count: u64,
    pub updated_count: u64,
}

impl ReferenceGroup {
    pub fn add_absent_row(&mut self, row: Row) {
        let hash = hash_terms(&row.terms);
        self.add_named_offer(&row, hash);
        self.rows.push(UnpairedRow { row, hash, is_absent: true });
    }

    pub fn add_paired_row(&mut self, row: Row, offer: &Offer) {
        let hash = hash_terms(&resolve_terms(&row, offer));
        self.add_named_offer(&row, hash);
        if row.offer_id == offer.offer_id.0 || hash_terms(&row.terms) != hash_terms(&extract_terms(offer)) {
            self.paired_offers.insert(offer.offer_id, hash);
            return;
        }
        if offer.status == OfferStatus::Open || row.filled_quantity > 0 {
            self.provisional_ids.insert(offer.offer_id);
            self.add_candidate(offer, None);
        }
        self.rows.push(UnpairedRow { row, hash, is_absent: false });
    }

    fn add_named_offer(&mut self, row: &Row, hash: u128) {
        self.named_offers.extend((row.offer_id != 0).then_some((OfferId(row.offer_id), hash)));
    }

    pub fn add_closed_offer(&mut self, offer: &Offer) {
        self.add_candidate(offer, None);
    }

    fn add_candidate(&mut self, offer: &Offer, revision: Option<Revision>) {
        let hash = hash_terms(&extract_terms(offer));
        self.candidates.push(Candidate { offer_id: offer.offer_id, hash, revision });
    }

    /// The comparison that found the rows absent included every write up to `comparison_revision`.
    pub async fn post_rows(mut self, client: &Client, comparison_revision: Revision) -> Result<WriteCounts> {
        if comparison_revision > Revision(0) {
            self.read_terms_ids(client).await?;
            self.read_fallback_ids(client).await?;
        }
        let mut new_ids = Vec::new();
        for number in 1.. {
            let Coverage { missing_rows, assigned_ids, has_contested_offer } = self.compute_coverage();
            let mut terms = Vec::from_iter(missing_rows.iter().map(|row| &row.terms));
            if let Some(row) = missing_rows.first() {
                if let Some(&offer_id) = new_ids.iter().find(|offer_id| !assigned_ids.contains(offer_id)) {
                    return Err(Error::ConcurrentImport { row_number: row.number, offer_id });
                }
            } else if has_contested_offer && Box::pin(self.is_entry_used(client, number)).await? {
                // A used entry posts nothing.
                terms.push(&self.rows[0].row.terms);
            } else {
                new_ids.retain(|offer_id| assigned_ids.contains(offer_id));
                break;
            }
            for offer in write_entry(client, number, &terms).await? {
                if offer.version > comparison_revision
                    && !self.paired_offers.contains_key(&offer.offer_id)
                    && !self.provisional_ids.contains(&offer.offer_id)
                {
                    new_ids.push(offer.offer_id);
                }
                self.add_candidate(&offer, Some(offer.version));
            }
        }
        self.reserve_terms_ids(client).await?;
        let offer_count = self.rows.iter().filter(|row| row.is_absent).count() as u64;
        Ok(WriteCounts { offer_count, added_count: new_ids.len() as u64, updated_count: 0 })
    }

    async fn is_entry_used(&self, client: &Client, number: usize) -> Result<bool> {
        let terms = &self.rows[0].row.terms;
        Ok(is_id_used(client, &format_post_id(&terms.client_reference, number), terms.member_id).await?)
    }

    /// A row gets the offer that it names if that had its terms. If the other offers do not suffice, they stand for their final
    /// terms first, and then for the last terms that an import gave them.
    fn compute_coverage(&self) -> Coverage<'_> {
        let mut last_revisions = FxHashMap::from_iter(self.provisional_ids.iter().map(|&id| (id, None)));
        for &Candidate { offer_id, revision, .. } in &self.candidates {
            last_revisions.entry(offer_id).and_modify(|last| *last = revision.max(*last));
        }
        let candidates = || {
            self.candidates.iter().filter(|Candidate { offer_id, revision, .. }| {
                !self.paired_offers.contains_key(offer_id)
                    && (revision.is_none()
                        || last_revisions.get(offer_id).is_none_or(|last| last == revision))
            })
        };
        let keys: FxHashSet<_> = candidates()
            .filter(|candidate| !self.provisional_ids.contains(&candidate.offer_id))
            .map(|candidate| (candidate.offer_id, candidate.hash))
            .collect();
        let (mut assigned_ids, mut named_hashes): (FxHashSet<_>, HashCounts) =
            self.named_offers.iter().copied().filter(|key| keys.contains(key)).unzip();
        // Rows with equal terms are interchangeable, and the comparison may have given the naming row another offer.
        let mut rows = Vec::from_iter(&self.rows);
        rows.sort_by_key(|row| !row.is_absent);
        rows.retain(|row| !named_hashes.take_one(row.hash));

        let (mut assignment, mut last_writes) = (Assignment::default(), FxHashMap::default());
        for &Candidate { offer_id, hash, revision } in candidates() {
            if !assigned_ids.contains(&offer_id) {
                assignment.add_candidate(hash, offer_id);
                let last_write = last_writes.entry(offer_id).or_insert((revision, hash));
                *last_write = (revision, hash).max(*last_write);
            }
        }
        let mut last_hashes = HashCounts::default();
        last_hashes.extend(last_writes.into_values().map(|(_, hash)| hash));
        rows.sort_by_key(|row| row.is_absent);
        rows.retain(|row| {
            !((last_hashes.take_one(row.hash) || !row.is_absent) && assignment.assign_row(row.hash))
        });
        rows.retain(|row| !assignment.assign_row(row.hash));

        let mut missing_rows = Vec::from_iter(rows.into_iter().map(|row| &row.row));
        missing_rows.sort_unstable_by_key(|row| row.number);
        let named_count = assigned_ids.len();
        assigned_ids.extend(assignment.list_assigned_offers());
        let has_contested_offer =
            self.named_offers.iter().filter(|(offer_id, _)| assigned_ids.contains(offer_id)).count()
                > named_count;
        Coverage { missing_rows, assigned_ids, has_contested_offer }
    }

    /// The number of the file's rows with the terms of each of `rows` that `is_selected` accepts, by their hash.
    fn count_identical_rows(&self, is_selected: impl Fn(&UnpairedRow) -> bool) -> FxHashMap<u128, usize> {
        let mut counts =
            FxHashMap::from_iter(self.rows.iter().filter(|row| is_selected(row)).map(|row| (row.hash, 0)));
        for hash in self.rows.iter().map(|row| row.hash).chain(self.paired_offers.values().copied()) {
            counts.entry(hash).and_modify(|count| *count += 1);
        }
        counts
    }

    async fn read_terms_ids(&mut self, client: &Client) -> Result<()> {
        let member_id = self.rows[0].row.terms.member_id;
        let mut row_counts = self.count_identical_rows(|_| true);
        let former_row_count = (self.paired_offers.len() + self.candidates.len()).min(MAX_FORMER_ROW_COUNT);
        for row in self.rows.iter().filter(|row| row.is_absent) {
            row_counts.entry(row.hash).and_modify(|count| *count = former_row_count.max(*count));
        }
        let reads = row_counts.iter().map(|(&hash, &count)| list_writes(client, (member_id, hash), count));
        for (&hash, writes) in row_counts.keys().zip(try_join_all(reads).await?) {
            for (offer_id, revision) in writes {
                self.candidates.push(Candidate { offer_id, hash, revision: Some(revision) });
            }
        }
        Ok(())
    }

    /// Finds the edits by which release 0.2.0 gave a named offer terms whose id a sibling had used. Their ids contain the
    /// offer's previous version, and only that of its post is still known.
    async fn read_fallback_ids(&mut self, client: &Client) -> Result<()> {
        let member_id = self.rows[0].row.terms.member_id;
        let offer_ids = FxHashSet::from_iter(self.candidates.iter().map(|candidate| candidate.offer_id));
        let written_hashes = FxHashSet::from_iter(
            self.candidates.iter().filter_map(|candidate| candidate.revision.and(Some(candidate.hash))),
        );
        let reads = (self.named_offers.iter())
            .filter(|(offer_id, hash)| offer_ids.contains(offer_id) && written_hashes.contains(hash))
            .map(|&(offer_id, hash)| async move {
                let request_id = format_fallback_id(hash, offer_id.post_revision());
                read_id_state(client, &request_id, member_id).await.map(|state| (hash, state))
            });
        for (hash, state) in try_join_all(Vec::from_iter(reads)).await? {
            if let IdState::Written { offer_id, revision } = state {
                self.candidates.push(Candidate { offer_id, hash, revision: Some(revision) });
            }
        }
        Ok(())
    }

    /// An import of release 0.2.0 would post the rows under these ids, and skips a row whose id is used.
    async fn reserve_terms_ids(&self, client: &Client) -> Result<()> {
        let member_id = self.rows[0].row.terms.member_id;
        let reservations =
            self.count_identical_rows(|row| row.is_absent).into_iter().flat_map(|(hash, count)| {
                (1..=count).map(move |number| async move {
                    reserve_id(client, &format_terms_id(hash, number), member_id, NO_OWNER).await
                })
            });
        try_join_all(Vec::from_iter(reservations)).await?;
        Ok(())
    }
}
