//! Downloads the offers of a file's members, into the same partitions as their rows.

use folkring_api::MAX_PAGE_SIZE;
use folkring_api::columns::decode_offers;
use folkring_book::{CompactString, MemberId, Offer, OfferId, OfferStatus, OfferTerms, SLOT_COUNT, Slot};
use folkring_client::v1::Reason;
use folkring_client::{Client, v1};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::spool::Spool;
use crate::{OfferFile, Result};

/// Up to this many members are listed one by one, which a member's own token permits and which does not depend on the
/// size of the book. For more, the whole book is read.
const MAX_LISTED_MEMBER_COUNT: usize = 256;
/// Each range is a snapshot of its own, so the download can outlast a revision. A member's offers are in one slot.
const SLOTS_PER_RANGE: u32 = 32;
const CONCURRENT_READ_COUNT: usize = 4;
pub(crate) const CONCURRENT_LISTING_COUNT: usize = 16;

/// An offer of the cluster, open or closed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct KnownOffer {
    pub offer_id: OfferId,
    /// Its key, or else its `client_reference`, or else its id.
    pub offer_ref: CompactString,
    /// False also for an offer that got its key after it had closed.
    pub has_key: bool,
    /// Whether anything has changed since its post.
    pub has_changed: bool,
    pub status: OfferStatus,
    pub filled_quantity: u64,
    pub terms: OfferTerms,
}

pub(crate) fn format_unkeyed_reference(offer_id: OfferId, client_reference: &str) -> CompactString {
    if client_reference.is_empty() { offer_id.0.to_string().into() } else { client_reference.into() }
}

impl From<Offer> for KnownOffer {
    fn from(offer: Offer) -> Self {
        let Offer { offer_id, status, filled_quantity, offer_key, client_reference, .. } = offer;
        let Offer { member_id, give_good, quantity, wants, lot_size, minimum_fill, expires_at, .. } = offer;
        let has_key = !offer_key.is_empty();
        let offer_ref =
            if has_key { offer_key } else { format_unkeyed_reference(offer_id, &client_reference) };
        let terms = OfferTerms {
            member_id,
            give_good,
            quantity,
            wants,
            lot_size,
            minimum_fill,
            expires_at,
            client_reference,
        };
        let has_changed = offer.version != offer_id.post_revision();
        Self { offer_id, offer_ref, has_key, has_changed, status, filled_quantity, terms }
    }
}

impl KnownOffer {
    pub fn is_open(&self) -> bool {
        self.status == OfferStatus::Open
    }

    pub fn remaining_quantity(&self) -> u64 {
        self.terms.quantity.saturating_sub(self.filled_quantity)
    }
}

pub(crate) struct KnownOffers {
    /// By member. It can have an offer twice, if that closed during the download.
    pub offers: Spool<KnownOffer>,
    /// Whether `fill_retention_ms` may have removed closed offers.
    pub is_incomplete: bool,
}

impl KnownOffers {
    /// Has every open offer of the file's members, and every closed one of a member with a row that names no open offer.
    pub async fn download(client: &Client, file: &OfferFile) -> Result<Self> {
        let mut known = Self { offers: Spool::new(), is_incomplete: false };
        // A solver sees no references and no keys, so that every offer would seem to be absent.
        let role = client.get_identity(v1::GetIdentityRequest {}).await?.role;
        if !["admin", "trader"].contains(&&*role) {
            let message =
                format!("an import needs the role trader or admin, but the token has the role {role}");
            return Err(folkring_client::Error::new(Reason::PermissionDenied, message).into());
        }
        // A new cluster receives the largest files.
        if client.get_revision().await? == 0 {
            return Ok(known);
        }
        let members = &file.list_members()?;
        if members.len() <= MAX_LISTED_MEMBER_COUNT {
            let reads = stream::iter(members).map(|&member_id| read_listing(client, member_id, "all"));
            known.add_offers(reads.buffer_unordered(CONCURRENT_LISTING_COUNT), members).await?;
        } else {
            let first_slots = (0..SLOT_COUNT as u32).step_by(SLOTS_PER_RANGE as usize);
            let reads = stream::iter(first_slots).map(|first_slot| read_slots(client, first_slot));
            known.add_offers(reads.buffer_unordered(CONCURRENT_READ_COUNT), members).await?;
            // Any member of a slot names it.
            let reads = stream::iter(known.list_unmatched_slots(file)?.into_values())
                .map(|member_id| read_listing(client, member_id, "closed_in_slot"));
            known.add_offers(reads.buffer_unordered(CONCURRENT_LISTING_COUNT), members).await?;
        }
        if let Some(member_id) = members.iter().next() {
            let request = v1::ListMemberOffersRequest {
                page_size: 1,
                checks_retention: true,
                ..build_listing_request(*member_id, "open")
            };
            known.is_incomplete = client.list_member_offers(request).await?.omits_expired_history();
        }
        Ok(known)
    }

    async fn add_offers(
        &mut self,
        mut batches: impl Stream<Item = folkring_client::Result<Vec<Offer>>> + Unpin,
        members: &FxHashSet<MemberId>,
    ) -> Result<()> {
        while let Some(batch) = batches.try_next().await? {
            for offer in batch.into_iter().filter(|offer| members.contains(&offer.member_id)) {
                self.offers.push(offer.member_id, &offer.into())?;
            }
        }
        Ok(())
    }

    /// One member of each slot with a row that has not the `offer_ref`, and the `offer_id` if any, of an open offer.
    fn list_unmatched_slots(&self, file: &OfferFile) -> Result<FxHashMap<Slot, MemberId>> {
        let list_slots = |index| {
            let offers = self.offers.read_share(index, file.batch_count())?;
            let offer_ids = FxHashMap::from_iter(
                offers.iter().map(|offer| ((offer.terms.member_id, &offer.offer_ref), offer.offer_id.0)),
            );
            let unmatched_rows = file.read_batch(index)?.into_iter().filter(|row| {
                (offer_ids.get(&(row.terms.member_id, &row.terms.client_reference)))
                    .is_none_or(|&offer_id| ![0, offer_id].contains(&row.offer_id))
            });
            let slots = unmatched_rows.map(|row| (row.terms.member_id.slot(), row.terms.member_id));
            Ok(FxHashMap::from_iter(slots))
        };
        let mut slots = FxHashMap::default();
        for batch_slots in file.map_batches(list_slots) {
            slots.extend(batch_slots?);
            if slots.len() == SLOT_COUNT {
                break;
            }
        }
        Ok(slots)
    }
}

fn build_listing_request(member_id: MemberId, status: &str) -> v1::ListMemberOffersRequest {
    v1::ListMemberOffersRequest {
        member_id: member_id.0,
        status: status.to_owned(),
        page_size: MAX_PAGE_SIZE as u32,
        ..Default::default()
    }
}

pub(crate) async fn read_listing(
    client: &Client,
    member_id: MemberId,
    status: &str,
) -> folkring_client::Result<Vec<Offer>> {
    let (mut request, mut offers) = (build_listing_request(member_id, status), Vec::new());
    loop {
        let page = client.list_member_offers(request.clone()).await?;
        for offer in page.offers {
            offers.push(offer.try_into()?);
        }
        if page.next_page_token.is_empty() {
            return Ok(offers);
        }
        request.page_token = page.next_page_token;
    }
}

async fn read_slots(client: &Client, first_slot: u32) -> folkring_client::Result<Vec<Offer>> {
    let request = v1::StreamSnapshotRequest {
        include_client_references: true,
        first_slot,
        end_slot: Some(first_slot + SLOTS_PER_RANGE),
        ..Default::default()
    };
    let add_chunk = |offers: &mut Vec<Offer>, chunk: v1::SnapshotChunk| {
        offers.extend(decode_offers(&chunk.columns)?);
        Ok(())
    };
    client.download_snapshot(request, Vec::new, add_chunk).await
}
