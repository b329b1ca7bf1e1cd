//! Tests and reserves request ids without changing the book, by fills of offers that do not exist.

use folkring_api::encode_write;
use folkring_book::{MemberId, OfferId, Operation, RequestId, Revision};
use folkring_client::v1::Reason;
use folkring_client::{Client, Error, Result};

/// The `owner` of a reservation that only keeps posts from using the id.
pub(crate) const NO_OWNER: u64 = 1;

/// No offer has revision 0. The cluster checks the id first, and does not store a permanent rejection.
pub(crate) async fn is_id_used(client: &Client, request_id: &RequestId, member_id: MemberId) -> Result<bool> {
    has_id_conflict(client, request_id, member_id, Revision(0), 1).await
}

/// Returns whether the id is reserved for `owner` afterwards, by this call or by an earlier one. An offer with the last
/// revision could still be posted, so the cluster stores the rejection.
pub(crate) async fn reserve_id(
    client: &Client,
    request_id: &RequestId,
    member_id: MemberId,
    owner: u64,
) -> Result<bool> {
    Ok(!has_id_conflict(client, request_id, member_id, OfferId(u64::MAX).post_revision(), owner).await?)
}

async fn has_id_conflict(
    client: &Client,
    request_id: &RequestId,
    member_id: MemberId,
    post_revision: Revision,
    quantity: u64,
) -> Result<bool> {
    let offer_id = OfferId::new(post_revision, member_id.slot());
    let result =
        client.write(encode_write(request_id, &Operation::Fill { member_id, offer_id, quantity })).await;
    match result.reason() {
        Reason::IdConflict => Ok(true),
        Reason::OfferNotFound => Ok(false),
        reason => Err(Error::new(reason, result.message)),
    }
}
