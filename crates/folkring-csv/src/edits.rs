//! Edits open offers under [ids of their new terms](crate::terms_ids), so that no import posts those terms after the offers
//! have closed.

use folkring_api::encode_write;
use folkring_book::{Edit, Offer, OfferId, OfferTerms, Operation, RequestId, Revision, StateEdit};
use folkring_client::v1::{Outcome, Reason};
use folkring_client::{Client, Error, Result};
use futures::future::try_join_all;
use rustc_hash::FxHashMap;

use crate::id_reservation::IdState;
use crate::request_ids::{TermsKey, format_terms_id};
use crate::terms_ids::{list_next_numbers, read_used_ids};

pub(crate) struct PendingEdit {
    row_number: u64,
    offer_id: OfferId,
    old_version: Revision,
    operation: Operation,
}

impl PendingEdit {
    /// The edit names no `expected_version`: it sets the lifetime total, so a concurrent fill stays valid.
    pub fn new(row_number: u64, offer: &Offer, terms: OfferTerms) -> Self {
        let state = StateEdit {
            expected_version: None,
            quantity: Some(terms.quantity),
            lot_size: Some(terms.lot_size),
            minimum_fill: Some(terms.minimum_fill),
            expires_at: Some(terms.expires_at),
        };
        let edit = Edit { state, wants: Some(terms.wants), client_reference: None };
        let operation = Operation::Edit { member_id: offer.member_id, offer_id: offer.offer_id, edit };
        Self { row_number, offer_id: offer.offer_id, old_version: offer.version, operation }
    }

    /// Returns `false` if another write, or an earlier edit with the same body, has used `request_id`.
    async fn try_write(&self, client: &Client, request_id: RequestId) -> Result<bool> {
        let result = client.write(encode_write(&request_id, &self.operation)).await;
        match (result.outcome(), result.reason()) {
            (Outcome::Committed, _) => Ok(result.revision > self.old_version.0),
            (_, Reason::IdConflict) => Ok(false),
            (_, reason) => {
                let mut message = format!("the edit for row {} failed: {}", self.row_number, result.message);
                if reason == Reason::OfferClosed {
                    message += "; a repeated import posts this row as a new offer";
                }
                Err(Error::new(reason, message))
            }
        }
    }
}

/// Commits `edits`, which all set the terms with `key`, in rounds of doubling size. A concurrent import may have committed
/// some of them, so every used id is read before it is skipped.
pub(crate) async fn write_edits(
    client: &Client,
    key @ (_, hash): TermsKey,
    mut edits: Vec<PendingEdit>,
) -> Result<()> {
    let mut used_number = 0;
    while !edits.is_empty() {
        let writes = (edits.iter().zip(list_next_numbers(used_number)))
            .map(|(edit, number)| edit.try_write(client, format_terms_id(hash, number)));
        let mut results = try_join_all(writes).await?.into_iter();
        used_number += results.as_slice().iter().take_while(|&&is_committed| is_committed).count();
        edits.retain(|_| results.next() != Some(true));
        if edits.is_empty() {
            break;
        }
        let mut last_revisions = FxHashMap::default();
        for state in Box::pin(read_used_ids(client, key, used_number)).await? {
            used_number += 1;
            if let IdState::Written { offer_id, revision } = state {
                let last_revision = last_revisions.entry(offer_id).or_insert(revision);
                *last_revision = revision.max(*last_revision);
            }
        }
        edits.retain(|edit| {
            last_revisions.get(&edit.offer_id).is_none_or(|&revision| revision <= edit.old_version)
        });
    }
    Ok(())
}
