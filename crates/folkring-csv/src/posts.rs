//! Posts the rows that no offer matches, unless an earlier or a concurrent import has written them.
//!
//! A comparison with the cluster cannot see what another import posts after it. So all imports number their posts for one
//! member and `offer_ref` in one sequence of shared request ids, and use a number only after they have the result of the
//! previous one. A used number returns its offer as it was posted. An import therefore knows every post that precedes its own.

use folkring_api::encode_write;
use folkring_book::{Offer, OfferId, OfferTerms, Operation, RequestId, Revision};
use folkring_client::Client;
use folkring_client::v1::{self, Reason};
use rustc_hash::FxHashMap;

use crate::import::build_edit;
use crate::matching::extract_terms;
use crate::reader::Row;
use crate::request_ids::{format_post_id, format_terms_id, hash_terms};
use crate::{Error, Result};

/// The rows of one member and `offer_ref`.
#[derive(Default)]
pub(crate) struct ReferenceGroup {
    /// Each with the hash of its terms.
    absent_rows: Vec<(Row, u128)>,
    /// The offers of the other rows, each with the hash of its terms. No write to them stands for an absent row.
    paired_offers: FxHashMap<OfferId, (Offer, u128)>,
}

pub(crate) struct PostCounts {
    pub offer_count: u64,
    /// The offers that were posted after the comparison began.
    pub added_count: u64,
}

impl ReferenceGroup {
    pub fn add_absent_row(&mut self, row: Row) {
        let hash = hash_terms(&row.terms);
        self.absent_rows.push((row, hash));
    }

    pub fn add_paired_offer(&mut self, offer: &Offer) {
        self.paired_offers.insert(offer.offer_id, (offer.clone(), hash_terms(&extract_terms(offer))));
    }

    /// The comparison that found the rows absent included every write up to `comparison_revision`.
    pub async fn post_rows(self, client: &Client, comparison_revision: Revision) -> Result<PostCounts> {
        // By hash: the terms, and the number of rows with them that have no offer yet.
        let mut missing: FxHashMap<u128, (&OfferTerms, usize)> = FxHashMap::default();
        for (row, hash) in &self.absent_rows {
            missing.entry(*hash).or_insert((&row.terms, 0)).1 += 1;
        }
        if comparison_revision > Revision(0) {
            for (terms, row_count) in missing.values_mut() {
                *row_count -= Box::pin(self.count_written_offers(client, terms, *row_count)).await?;
            }
        }
        let (mut number, mut added_count) = (0, 0);
        for (row, hash) in &self.absent_rows {
            while missing[hash].1 > 0 {
                number += 1;
                let request_id = format_post_id(&row.terms.client_reference, number);
                let result =
                    client.write(encode_write(&request_id, &Operation::Post(row.terms.clone()))).await;
                let offer = decode_offer(result)?;
                if self.paired_offers.contains_key(&offer.offer_id) {
                    continue;
                }
                let is_new = offer.version > comparison_revision;
                match missing.get_mut(&hash_terms(&extract_terms(&offer))) {
                    Some((_, row_count @ 1..)) => {
                        *row_count -= 1;
                        added_count += u64::from(is_new);
                    }
                    _ if is_new => {
                        return Err(Error::ConcurrentImport {
                            row_number: row.number,
                            offer_id: offer.offer_id,
                        });
                    }
                    _ => {}
                }
            }
        }
        Ok(PostCounts { offer_count: self.absent_rows.len() as u64, added_count })
    }

    /// Counts the unpaired offers, up to `row_count`, that got `terms` under one of the client's [`format_terms_id`]s.
    async fn count_written_offers(
        &self,
        client: &Client,
        terms: &OfferTerms,
        row_count: usize,
    ) -> Result<usize> {
        let (hash, mut offer_count, mut unused_count) = (hash_terms(terms), 0, 0);
        for request_id in (1..).map(|number| format_terms_id(hash, number)) {
            if !is_id_used(client, &request_id, terms).await? {
                // An interrupted import can have left a gap.
                unused_count += 1;
            } else if !self.is_id_of_paired_offer(client, &request_id, terms).await? {
                offer_count += 1;
            }
            if offer_count + unused_count == row_count {
                break;
            }
        }
        Ok(offer_count)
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

/// Sends a fill of an offer that cannot exist. The cluster checks the id first, and does not store a permanent rejection.
async fn is_id_used(client: &Client, request_id: &RequestId, terms: &OfferTerms) -> Result<bool> {
    let offer_id = OfferId::new(Revision(0), terms.member_id.slot());
    let probe = Operation::Fill { member_id: terms.member_id, offer_id, quantity: 1 };
    let result = client.write(encode_write(request_id, &probe)).await;
    match result.reason() {
        Reason::IdConflict => Ok(true),
        Reason::OfferNotFound => Ok(false),
        reason => Err(folkring_client::Error::new(reason, result.message).into()),
    }
}

/// Fails unless the write has committed.
fn decode_offer(result: v1::WriteResult) -> folkring_client::Result<Offer> {
    match result.offer {
        Some(offer) => Ok((*offer).try_into()?),
        None => Err(folkring_client::Error::new(result.reason(), result.message)),
    }
}
