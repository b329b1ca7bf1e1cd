//! Edits open offers under [ids of their new terms](crate::terms_ids), so that no import posts those terms after the offers
//! have closed.

use folkring_api::encode_write;
use folkring_book::{Edit, Offer, OfferTerms, Operation, RequestId, Revision, StateEdit};
use folkring_client::v1::{Outcome, Reason};
use folkring_client::{Client, Error, Result};
use futures::future::try_join_all;

use crate::request_ids::{TermsKey, format_terms_id};
use crate::terms_ids::{find_last_used_number, list_next_numbers};

pub(crate) struct PendingEdit {
    row_number: u64,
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
        Self { row_number, old_version: offer.version, operation }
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

/// Commits `edits`, which all set the terms with `key`, in rounds of doubling size.
pub(crate) async fn write_edits(
    client: &Client,
    key @ (_, hash): TermsKey,
    mut edits: Vec<PendingEdit>,
) -> Result<()> {
    let mut used_number = 0;
    loop {
        let writes = (edits.iter().zip(list_next_numbers(used_number)))
            .map(|(edit, number)| edit.try_write(client, format_terms_id(hash, number)));
        let mut results = try_join_all(writes).await?.into_iter();
        used_number += results.len();
        edits.retain(|_| results.next() != Some(true));
        if edits.is_empty() {
            return Ok(());
        }
        used_number = Box::pin(find_last_used_number(client, key, used_number)).await?;
    }
}
