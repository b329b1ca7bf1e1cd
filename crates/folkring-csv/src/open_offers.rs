//! Downloads the offers that rows of a file may name, into the same partitions as those rows.

use std::collections::HashSet;

use folkring_api::MAX_PAGE_SIZE;
use folkring_api::columns::decode_offers;
use folkring_book::{MemberId, Offer, OfferStatus, SLOT_COUNT, Slot};
use folkring_client::{Client, v1};
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Result;
use crate::cell::normalize_reference;
use crate::export::assign_reference;
use crate::spool::Spool;

/// Up to this many members are listed one by one, which a member's own token permits and which does not depend on the
/// size of the book. For more, the whole book is read.
const MAX_LISTED_MEMBER_COUNT: usize = 256;
/// Each range is a snapshot of its own, so the download can outlast a revision. A member's offers are in one slot.
const SLOTS_PER_RANGE: u32 = 32;
const CONCURRENT_READ_COUNT: usize = 4;
const CONCURRENT_LISTING_COUNT: usize = 16;
const FILTER_BIT_COUNT: usize = 1 << 26;

/// A summary of a file's pairs of member and normalized `offer_ref`, of a fixed size.
pub(crate) struct OfferKeys {
    /// Incomplete if it has more than `MAX_LISTED_MEMBER_COUNT`.
    member_ids: HashSet<MemberId>,
    /// A Bloom filter with one hash function. A false positive only costs space in the temporary file.
    filter: Vec<u8>,
}

/// Returns the byte index and the mask of a key's bit in the filter.
fn locate_bit(member_id: MemberId, reference: &str) -> (usize, u8) {
    let bit_index = xxh3_64_with_seed(reference.as_bytes(), member_id.0) as usize % FILTER_BIT_COUNT;
    (bit_index / 8, 1 << (bit_index % 8))
}

fn append_offers(offers: &mut Spool<Offer>, batch: &[Offer]) -> std::io::Result<()> {
    batch.iter().try_for_each(|offer| offers.push(&normalize_reference(&offer.client_reference), offer))
}

impl OfferKeys {
    pub fn new() -> Self {
        Self { member_ids: HashSet::new(), filter: vec![0; FILTER_BIT_COUNT / 8] }
    }

    pub fn insert_key(&mut self, member_id: MemberId, reference: &str) {
        if self.member_ids.len() <= MAX_LISTED_MEMBER_COUNT {
            self.member_ids.insert(member_id);
        }
        let (index, mask) = locate_bit(member_id, reference);
        self.filter[index] |= mask;
    }

    fn select_offer(&self, mut offer: Offer) -> Option<Offer> {
        assign_reference(&mut offer);
        let (index, mask) = locate_bit(offer.member_id, &normalize_reference(&offer.client_reference));
        (self.filter[index] & mask != 0).then_some(offer)
    }

    /// Returns at least every open offer with one of the keys.
    pub async fn download_offers(&self, client: &Client) -> Result<Spool<Offer>> {
        let mut batches = if self.member_ids.len() <= MAX_LISTED_MEMBER_COUNT {
            let reads =
                stream::iter(&self.member_ids).map(|&member_id| self.read_member(client, member_id, "open"));
            reads.buffer_unordered(CONCURRENT_READ_COUNT).left_stream()
        } else {
            let first_slots = (0..SLOT_COUNT as u32).step_by(SLOTS_PER_RANGE as usize);
            let reads = stream::iter(first_slots).map(|first_slot| self.read_slots(client, first_slot));
            reads.buffer_unordered(CONCURRENT_READ_COUNT).right_stream()
        };
        let mut offers = Spool::new();
        while let Some(batch) = batches.try_next().await? {
            append_offers(&mut offers, &batch)?;
        }
        Ok(offers)
    }

    /// Adds to `offers` at least every closed offer in `slots` with one of the keys. Any member of a slot names it.
    pub async fn download_closed_offers(
        &self,
        client: &Client,
        slots: FxHashMap<Slot, MemberId>,
        offers: &mut Spool<Offer>,
    ) -> Result<()> {
        // Each listing of a member scans its whole slot.
        let (member_ids, status): (Vec<_>, _) = if self.member_ids.len() <= MAX_LISTED_MEMBER_COUNT {
            (self.member_ids.iter().copied().filter(|id| slots.contains_key(&id.slot())).collect(), "all")
        } else {
            (slots.into_values().collect(), "closed_in_slot")
        };
        let reads = stream::iter(member_ids).map(|member_id| self.read_member(client, member_id, status));
        let mut batches = reads.buffer_unordered(CONCURRENT_LISTING_COUNT);
        while let Some(batch) = batches.try_next().await? {
            append_offers(offers, &batch)?;
        }
        Ok(())
    }

    async fn read_member(
        &self,
        client: &Client,
        member_id: MemberId,
        status: &str,
    ) -> folkring_client::Result<Vec<Offer>> {
        let mut request = v1::ListMemberOffersRequest {
            member_id: member_id.0,
            status: status.to_owned(),
            page_size: MAX_PAGE_SIZE as u32,
            ..Default::default()
        };
        let mut offers = Vec::new();
        loop {
            let page = client.list_member_offers(request.clone()).await?;
            for offer in page.offers {
                offers.extend(
                    self.select_offer(offer.try_into()?)
                        .filter(|offer| (offer.status == OfferStatus::Open) == (status == "open")),
                );
            }
            if page.next_page_token.is_empty() {
                return Ok(offers);
            }
            request.page_token = page.next_page_token;
        }
    }

    async fn read_slots(&self, client: &Client, first_slot: u32) -> folkring_client::Result<Vec<Offer>> {
        let request = v1::StreamSnapshotRequest {
            include_client_references: true,
            first_slot,
            end_slot: Some(first_slot + SLOTS_PER_RANGE),
            ..Default::default()
        };
        let add_chunk = |offers: &mut Vec<Offer>, chunk: v1::SnapshotChunk| {
            offers.extend(
                decode_offers(&chunk.columns)?.into_iter().filter_map(|offer| self.select_offer(offer)),
            );
            Ok(())
        };
        client.download_snapshot(request, Vec::new, add_chunk).await
    }
}
