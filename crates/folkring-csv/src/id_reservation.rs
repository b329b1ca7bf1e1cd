//! Tests and reserves request ids without changing the book, by fills of offers that do not exist.

use folkring_api::encode_write;
use folkring_book::{MemberId, OfferId, Operation, RequestId, Revision};
use folkring_client::v1::{Reason, WriteResult};
use folkring_client::{Client, Error, Result};

/// The `owner` of a reservation that only keeps posts from using the id.
pub(crate) const NO_OWNER: u64 = 1;

/// No offer has revision 0. The cluster checks the id first, and does not store a permanent rejection.
const PROBE_REVISION: Revision = Revision(0);

pub(crate) enum IdState {
    Unused,
    /// The id's stored result is a rejection.
    Reserved,
    Written {
        offer_id: OfferId,
        revision: Revision,
    },
}

pub(crate) async fn is_id_used(client: &Client, request_id: &RequestId, member_id: MemberId) -> Result<bool> {
    Ok(find_id_conflict(client, request_id, member_id, PROBE_REVISION, 1).await?.is_some())
}

pub(crate) async fn read_id_state(
    client: &Client,
    request_id: &RequestId,
    member_id: MemberId,
) -> Result<IdState> {
    let conflict = find_id_conflict(client, request_id, member_id, PROBE_REVISION, 1).await?;
    match conflict.map(|result| (result.conflicting_offer_id, result.conflicting_revision)) {
        None => Ok(IdState::Unused),
        Some((None, Some(_))) => Ok(IdState::Reserved),
        Some((Some(offer_id), Some(revision))) => {
            Ok(IdState::Written { offer_id: OfferId(offer_id), revision: Revision(revision) })
        }
        Some((_, None)) => Err(Error::new(
            Reason::Unavailable,
            format!(
                "the gateway sent no conflicting_revision for request_id {request_id}; upgrade the cluster to the \
                 release of this command, and repeat the import"
            ),
        )),
    }
}

/// Returns whether the id is reserved for `owner` afterwards, by this call or by an earlier one. An offer with the last
/// revision could still be posted, so the cluster stores the rejection.
pub(crate) async fn reserve_id(
    client: &Client,
    request_id: &RequestId,
    member_id: MemberId,
    owner: u64,
) -> Result<bool> {
    let post_revision = OfferId(u64::MAX).post_revision();
    Ok(find_id_conflict(client, request_id, member_id, post_revision, owner).await?.is_none())
}

async fn find_id_conflict(
    client: &Client,
    request_id: &RequestId,
    member_id: MemberId,
    post_revision: Revision,
    quantity: u64,
) -> Result<Option<WriteResult>> {
    let offer_id = OfferId::new(post_revision, member_id.slot());
    let result =
        client.write(encode_write(request_id, &Operation::Fill { member_id, offer_id, quantity })).await;
    match result.reason() {
        Reason::IdConflict => Ok(Some(result)),
        Reason::OfferNotFound => Ok(None),
        reason => Err(Error::new(reason, result.message)),
    }
}
