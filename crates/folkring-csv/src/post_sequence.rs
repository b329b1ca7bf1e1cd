//! Orders the posts of all imports for one member and `offer_ref`.
//!
//! A comparison with the cluster cannot see what another import posts after it. So all imports follow one sequence of shared
//! request ids, and use an entry only after they have the final result of the previous one. A used id returns its offer as it
//! was posted. An import therefore knows every post that precedes its own.
//!
//! An entry is a post, or a reservation that gives one import a *block* of further ids. The owner posts in rounds of doubling
//! size. Another import reserves the ids of each round in turn, and reads the posts that came first. Both stop after the first
//! round with a reserved id, so a paused owner can add nothing to a block that another import has read.

use folkring_api::encode_write;
use folkring_book::limits::MAX_QUANTITY;
use folkring_book::{MemberId, Offer, OfferId, OfferTerms, Operation, RequestId};
use folkring_client::v1::Reason;
use folkring_client::{Client, Error, Result};
use futures::future::try_join_all;

use crate::id_reservation::{IdState, NO_OWNER, read_id_state, reserve_id};
use crate::request_ids::{format_post_id, list_round_ids};

/// Returns the offers of entry `number`, after posting `terms` there if it is unused. Another import can limit that to a
/// part of them. `terms` is not empty.
pub(crate) async fn write_entry(client: &Client, number: usize, terms: &[&OfferTerms]) -> Result<Vec<Offer>> {
    let entry_id = format_post_id(&terms[0].client_reference, number);
    if terms.len() > 1 {
        let owner = rand::random_range(NO_OWNER + 1..=MAX_QUANTITY);
        if reserve_id(client, &entry_id, terms[0].member_id, owner).await? {
            return Box::pin(post_block(client, &entry_id, terms)).await;
        }
    }
    match post_offer(client, &entry_id, terms[0]).await? {
        Some(offer) => Ok(vec![offer]),
        None => Box::pin(close_block(client, &entry_id, terms[0])).await,
    }
}

/// The offers that imports have posted with `reference`, including those beyond the retention. Reserves no id.
pub(crate) async fn list_posted_ids(
    client: &Client,
    member_id: MemberId,
    reference: &str,
) -> Result<Vec<OfferId>> {
    let read_post = async |_, request_id| match read_id_state(client, &request_id, member_id).await? {
        IdState::Written { offer_id, .. } => Ok(Some(offer_id)),
        _ => Ok(None),
    };
    let mut offer_ids = Vec::new();
    for number in 1.. {
        let entry_id = format_post_id(reference, number);
        match read_id_state(client, &entry_id, member_id).await? {
            IdState::Unused => break,
            IdState::Reserved => offer_ids.extend(run_rounds(&entry_id, &read_post).await?),
            IdState::Written { offer_id, .. } => offer_ids.push(offer_id),
        }
    }
    Ok(offer_ids)
}

async fn post_block(client: &Client, entry_id: &RequestId, terms: &[&OfferTerms]) -> Result<Vec<Offer>> {
    run_rounds(entry_id, async |index, request_id| match terms.get(index) {
        Some(terms) => post_offer(client, &request_id, terms).await,
        None => Ok(None),
    })
    .await
}

/// `terms` are sent only under used ids, so they are never posted.
async fn close_block(client: &Client, entry_id: &RequestId, terms: &OfferTerms) -> Result<Vec<Offer>> {
    run_rounds(entry_id, async |_, request_id| {
        match reserve_id(client, &request_id, terms.member_id, NO_OWNER).await? {
            true => Ok(None),
            false => post_offer(client, &request_id, terms).await,
        }
    })
    .await
}

/// Passes the index and the id of a block's posts to `write`, up to the end of the first round in which one has no offer.
async fn run_rounds<T>(
    entry_id: &RequestId,
    write: impl AsyncFn(usize, RequestId) -> Result<Option<T>>,
) -> Result<Vec<T>> {
    let mut offers = Vec::new();
    loop {
        let writes =
            list_round_ids(entry_id, offers.len()).map(|(index, request_id)| write(index, request_id));
        let results = try_join_all(writes).await?;
        let is_last = results.iter().any(Option::is_none);
        offers.extend(results.into_iter().flatten());
        if is_last {
            return Ok(offers);
        }
    }
}

/// Returns `None` if the id is reserved.
async fn post_offer(client: &Client, request_id: &RequestId, terms: &OfferTerms) -> Result<Option<Offer>> {
    let result = client.write(encode_write(request_id, &Operation::Post(terms.clone()))).await;
    (result.reason() != Reason::OfferNotFound).then(|| decode_offer(result)).transpose()
}

/// Fails unless the write has committed.
pub(crate) fn decode_offer(result: folkring_client::v1::WriteResult) -> Result<Offer> {
    match result.offer {
        Some(offer) => Ok((*offer).try_into()?),
        None => Err(Error::new(result.reason(), result.message)),
    }
}
