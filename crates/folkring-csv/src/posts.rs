//! Posts the rows that no offer matches, unless an earlier or a concurrent import has written them.

use folkring_api::encode_write;
use folkring_book::{Offer, OfferId, OfferTerms, Operation, RequestId, Revision};
use folkring_client::Client;
use folkring_client::v1::Reason;
use futures::future::try_join_all;
use rustc_hash::FxHashMap;

use crate::id_reservation::{NO_OWNER, is_id_used, reserve_id};
use crate::import::build_edit;
use crate::matching::extract_terms;
use crate::post_sequence::{decode_offer, write_entry};
use crate::reader::Row;
use crate::request_ids::{RequestIds, format_terms_id, hash_terms};
use crate::{Error, Result};

/// The rows of one member and `offer_ref`.
#[derive(Default)]
pub(crate) struct ReferenceGroup {
    /// By the hash of their terms.
    absent_rows: FxHashMap<u128, IdenticalRows>,
    /// The offers of the other rows, each with the hash of its terms. No write to them stands for an absent row.
    paired_offers: FxHashMap<OfferId, (Offer, u128)>,
}

/// Absent rows that differ only in the column `offer_id`.
#[derive(Default)]
struct IdenticalRows {
    rows: Vec<Row>,
    /// How many of `rows` some import is known to have written.
    written_count: usize,
    /// The [`format_terms_id`]s that `written_count` includes.
    written_ids: Vec<RequestId>,
    /// The file's rows with these terms, those that have an offer included.
    total_count: usize,
}

pub(crate) struct PostCounts {
    pub offer_count: u64,
    /// The offers that were posted after the comparison began.
    pub added_count: u64,
}

impl IdenticalRows {
    /// Whether one of `written_ids` has corrected `offer` back to the terms of its post. The ids are used, so nothing is executed.
    async fn has_counted_edit(&self, client: &Client, offer: &Offer) -> Result<bool> {
        for request_id in &self.written_ids {
            let result =
                client.write(encode_write(request_id, &build_edit(offer, self.rows[0].terms.clone()))).await;
            if result.reason() != Reason::IdConflict {
                return Ok(decode_offer(result)?.offer_id == offer.offer_id);
            }
        }
        Ok(false)
    }
}

impl ReferenceGroup {
    pub fn add_absent_row(&mut self, row: Row) {
        self.absent_rows.entry(hash_terms(&row.terms)).or_default().rows.push(row);
    }

    pub fn add_paired_offer(&mut self, offer: &Offer) {
        self.paired_offers.insert(offer.offer_id, (offer.clone(), hash_terms(&extract_terms(offer))));
    }

    /// Call it after the last row has been added to this group and to `request_ids`.
    pub fn count_identical_rows(&mut self, request_ids: &mut RequestIds) {
        for (&hash, IdenticalRows { rows, total_count, .. }) in &mut self.absent_rows {
            let key = (rows[0].terms.member_id, hash);
            *total_count = rows.len() + request_ids.count_paired_rows(key);
            request_ids.add_absent_rows(key, rows.len());
        }
    }

    /// The comparison that found the rows absent included every write up to `comparison_revision`.
    pub async fn post_rows(mut self, client: &Client, comparison_revision: Revision) -> Result<PostCounts> {
        if comparison_revision > Revision(0) {
            let ids = self.absent_rows.iter().map(|(&hash, rows)| self.list_written_ids(client, hash, rows));
            let ids = try_join_all(ids).await?;
            for (identical, ids) in self.absent_rows.values_mut().zip(ids) {
                (identical.written_count, identical.written_ids) = (ids.len().min(identical.rows.len()), ids);
            }
        }
        let mut added_count = 0;
        for number in 1.. {
            let terms = Vec::from_iter(self.list_missing_rows().into_iter().map(|row| &row.terms));
            if terms.is_empty() {
                break;
            }
            let mut concurrent_id = None;
            for offer in write_entry(client, number, &terms).await? {
                let is_new = offer.version > comparison_revision;
                match self.absent_rows.get_mut(&hash_terms(&extract_terms(&offer))) {
                    _ if self.paired_offers.contains_key(&offer.offer_id) => {}
                    Some(identical) if identical.written_count < identical.rows.len() => {
                        let is_counted =
                            !is_new && Box::pin(identical.has_counted_edit(client, &offer)).await?;
                        identical.written_count += usize::from(!is_counted);
                        added_count += u64::from(is_new);
                    }
                    _ if is_new => concurrent_id = Some(offer.offer_id),
                    _ => {}
                }
            }
            if let Some(offer_id) = concurrent_id
                && let Some(row) = self.list_missing_rows().first()
            {
                return Err(Error::ConcurrentImport { row_number: row.number, offer_id });
            }
        }
        self.reserve_terms_ids(client).await?;
        let offer_count = self.absent_rows.values().map(|identical| identical.rows.len() as u64).sum();
        Ok(PostCounts { offer_count, added_count })
    }

    /// The rows that no import is known to have written, in the order of the file.
    fn list_missing_rows(&self) -> Vec<&Row> {
        let rows = self.absent_rows.values().flat_map(|identical| &identical.rows[identical.written_count..]);
        let mut rows = Vec::from_iter(rows);
        rows.sort_unstable_by_key(|row| row.number);
        rows
    }

    /// An import of release 0.2.0 would post the rows under these ids, and skips a row whose id is used.
    async fn reserve_terms_ids(&self, client: &Client) -> Result<()> {
        let reservations = self.absent_rows.iter().flat_map(|(&hash, identical)| {
            let member_id = identical.rows[0].terms.member_id;
            (1..=identical.total_count).map(move |number| async move {
                reserve_id(client, &format_terms_id(hash, number), member_id, NO_OWNER).await
            })
        });
        try_join_all(Vec::from_iter(reservations)).await?;
        Ok(())
    }

    /// The client's [`format_terms_id`]s under which an unpaired offer got the terms with `hash`.
    async fn list_written_ids(
        &self,
        client: &Client,
        hash: u128,
        identical: &IdenticalRows,
    ) -> Result<Vec<RequestId>> {
        let terms = &identical.rows[0].terms;
        // Returns `None` for an unused id. The sequence of posts has the offer for which an id was reserved.
        let has_unpaired_offer = async |number| -> Result<Option<bool>> {
            let request_id = format_terms_id(hash, number);
            if !is_id_used(client, &request_id, terms.member_id).await? {
                return Ok(None);
            }
            let is_reserved = reserve_id(client, &request_id, terms.member_id, NO_OWNER).await?;
            Ok(Some(!is_reserved && !self.is_id_of_paired_offer(client, &request_id, terms).await?))
        };
        let (mut last_number, mut ids, mut unused_count) = (0, Vec::new(), 0);
        // An interrupted import can have left a gap, and so can each row whose offer was equal or had an id already.
        while let id_count @ 1.. = identical.total_count - ids.len().max(unused_count) {
            for result in
                try_join_all((last_number + 1..=last_number + id_count).map(&has_unpaired_offer)).await?
            {
                last_number += 1;
                ids.extend((result == Some(true)).then(|| format_terms_id(hash, last_number)));
                unused_count += usize::from(result.is_none());
            }
        }
        Ok(ids)
    }

    /// Repeats the writes of `terms` that may have used `request_id`. Only the original one returns an offer.
    async fn is_id_of_paired_offer(
        &self,
        client: &Client,
        request_id: &RequestId,
        terms: &OfferTerms,
    ) -> Result<bool> {
        let terms_hash = hash_terms(terms);
        let paired_writes = self.paired_offers.values().flat_map(|(offer, hash)| {
            // Equal terms can have their wants in another order.
            let own_terms = (*hash == terms_hash).then(|| extract_terms(offer));
            let edit = (offer.version > offer.offer_id.post_revision())
                .then(|| build_edit(offer, own_terms.as_ref().unwrap_or(terms).clone()));
            own_terms.filter(|own_terms| own_terms != terms).map(Operation::Post).into_iter().chain(edit)
        });
        for operation in std::iter::once(Operation::Post(terms.clone())).chain(paired_writes) {
            let result = client.write(encode_write(request_id, &operation)).await;
            if result.reason() != Reason::IdConflict {
                return Ok(self.paired_offers.contains_key(&decode_offer(result)?.offer_id));
            }
        }
        Ok(false)
    }
}
