//! Turns the chunks that shards have encoded into the messages of one download.
//!
//! Most are forwarded as they are. The others are decoded: for a filter, for the other encoding, or because the book is so
//! small that a range of slots has few offers. Those compress badly, so consecutive ones share a message.

use bytes::Bytes;
use folkring_api::v1;
use folkring_book::{OfferChange, Revision};
use folkring_feed::encoding::{Encoding, decode_block};
use folkring_feed::goods_filter::GoodsFilter;
use folkring_feed::grpc_message::encode_header;
use folkring_feed::visibility::Visibility;
use folkring_wire::query::ColumnChunk;
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};

/// A range with fewer offers, in a single chunk, is not forwarded.
const MIN_FORWARDED_OFFER_COUNT: u32 = 64;
/// A message is sent once this many offers and wants have been decoded for it. Encoding them takes about half a millisecond.
const MAX_DECODED_ROW_COUNT: usize = 8192;
const COLUMNS_FIELD_NUMBER: u32 = 3;

pub struct ChunkWriter {
    revision: Revision,
    encoding: Encoding,
    visibility: Visibility,
    filter: Option<GoodsFilter>,
    /// The slots whose chunks have all been pushed.
    pub completed_slot_count: u32,
    pending_offers: Vec<OfferChange>,
    /// Since the last message, and before the filter.
    decoded_row_count: usize,
    /// Parts of framed `SnapshotChunk` messages.
    output: Vec<Bytes>,
    written_offer_count: u64,
}

impl ChunkWriter {
    pub fn new(
        revision: Revision,
        encoding: Encoding,
        visibility: Visibility,
        filter: Option<GoodsFilter>,
    ) -> Self {
        Self {
            revision,
            encoding,
            visibility,
            filter,
            completed_slot_count: 0,
            pending_offers: Vec::new(),
            decoded_row_count: 0,
            output: Vec::new(),
            written_offer_count: 0,
        }
    }

    /// `chunk` is one of the `chunk_count` of its range.
    pub fn push_chunk(&mut self, chunk: ColumnChunk, chunk_count: usize) {
        let (offer_count, block) = (chunk.offer_count, self.visibility.select_columns(chunk));
        let is_small = chunk_count == 1 && offer_count < MIN_FORWARDED_OFFER_COUNT;
        if self.encoding == Encoding::Compact && self.filter.is_none() && !is_small {
            if !self.pending_offers.is_empty() {
                self.write_pending_offers();
            }
            return self.write_message(offer_count, block);
        }
        for change in decode_block(&block) {
            let OfferChange::Whole(offer) = &change else { unreachable!("a snapshot has only whole offers") };
            self.decoded_row_count += 1 + offer.wants.len();
            if self.filter.as_ref().is_none_or(|filter| filter.includes_offer(offer)) {
                self.pending_offers.push(change);
            }
        }
        if self.decoded_row_count >= MAX_DECODED_ROW_COUNT {
            self.write_pending_offers();
        }
    }

    /// Writes a message also without an offer, which reports the progress.
    pub fn write_pending_offers(&mut self) {
        let mut offers = std::mem::take(&mut self.pending_offers);
        // Neighbours then have close ids, and those of one catalogue similar terms.
        offers.sort_by_cached_key(OfferChange::offer_id);
        self.decoded_row_count = 0;
        self.write_message(offers.len() as u32, self.encoding.encode_changes(&offers));
    }

    /// Returns the bytes to send and the number of their offers.
    pub fn take_output(&mut self) -> (Vec<Bytes>, u64) {
        (std::mem::take(&mut self.output), std::mem::take(&mut self.written_offer_count))
    }

    /// Does not copy `columns`, which downloads share.
    fn write_message(&mut self, offer_count: u32, columns: Bytes) {
        let (revision, completed_slot_count) = (self.revision.0, self.completed_slot_count);
        let header = v1::SnapshotChunk { revision, offer_count, completed_slot_count, columns: Bytes::new() };
        let mut fields = header.encode_to_vec();
        encode_key(COLUMNS_FIELD_NUMBER, WireType::LengthDelimited, &mut fields);
        encode_varint(columns.len() as u64, &mut fields);
        self.output.push([&encode_header(fields.len() + columns.len())[..], &fields].concat().into());
        self.output.extend(Some(columns).filter(|columns| !columns.is_empty()));
        self.written_offer_count += u64::from(offer_count);
    }
}
