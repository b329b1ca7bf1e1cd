//! Distributes entries to columns, without the fields that are implied.

use folkring_book::varint::append_varints;
use folkring_book::{Offer, OfferChange, OfferId, OfferStatus, Revision, Want};

use crate::layout::{Column, Columns, ENTRY_COLUMNS, TEXT_COLUMNS, WANT_COLUMNS, encode_difference, tag};
use crate::packing::Packer;
use crate::{FORMAT_BYTE, MAX_ROW_COUNT};

/// Lists of alternatives can repeat in part or whole. This many alternatives beyond each offer's first justify a search for that.
const MIN_EXTRA_WANT_COUNT: usize = 32;

/// Accumulates the entries of a block. Its buffers are reused after [`Encoder::take_block`].
#[derive(Default)]
pub struct Encoder {
    columns: Columns<Vec<u64>>,
    /// An offer's key follows its reference, which it often equals.
    text: Vec<u8>,
    previous_version: u64,
    previous_post_revision: u64,
    packer: Packer,
}

impl Encoder {
    #[inline]
    pub fn count_entries(&self) -> usize {
        self.columns[Column::Tag].len()
    }

    /// Counts entries plus alternatives. The caller must keep this within [`MAX_ROW_COUNT`].
    #[inline]
    pub fn count_rows(&self) -> usize {
        self.count_entries() + self.columns[Column::WantGood].len()
    }

    pub fn push_change(&mut self, change: &OfferChange) {
        match *change {
            OfferChange::Whole(ref offer) => self.push_offer(offer),
            OfferChange::Progress { offer_id, version, filled_quantity, status } => {
                self.push_progress(offer_id, version, filled_quantity, status);
            }
        }
    }

    #[inline]
    pub fn push_progress(
        &mut self,
        offer_id: OfferId,
        version: Revision,
        filled_quantity: u64,
        status: OfferStatus,
    ) {
        let slot_bit = self.push_if(true, Column::Slot, offer_id.slot().0.into(), tag::HAS_SLOT);
        self.push_entry(offer_id, version, filled_quantity, status as u64 | slot_bit);
    }

    pub fn push_offer(&mut self, offer: &Offer) {
        self.push_offer_with_wants(offer, offer.wants.iter().copied());
    }

    /// Ignores `offer.wants`, so that a caller need not collect them.
    #[inline]
    pub fn push_offer_with_wants(&mut self, offer: &Offer, wants: impl ExactSizeIterator<Item = Want>) {
        let (slot, want_count, expires_at) =
            (offer.offer_id.slot(), wants.len(), offer.expires_at.unwrap_or(0));
        let mut tag = offer.status as u64
            | tag::HAS_TERMS
            | self.push_if(slot != offer.member_id.slot(), Column::Slot, slot.0.into(), tag::HAS_SLOT)
            | self.push_if(offer.lot_size != 0, Column::LotSize, offer.lot_size, tag::HAS_LOT_SIZE)
            | self.push_if(
                offer.minimum_fill != 0,
                Column::MinimumFill,
                offer.minimum_fill,
                tag::HAS_MINIMUM_FILL,
            )
            | self.push_if(expires_at != 0, Column::ExpiresAt, expires_at, tag::HAS_EXPIRY)
            | self.push_if(want_count != 1, Column::WantCount, want_count as u64, tag::HAS_WANT_COUNT);
        let columns = &mut self.columns;
        columns[Column::MemberId].push(offer.member_id.0);
        columns[Column::GiveGood].push(offer.give_good.0.into());
        columns[Column::Quantity].push(offer.quantity);
        let first_want_index = columns[Column::LimitGive].len();
        for want in wants {
            columns[Column::WantGood].push(want.good.0.into());
            columns[Column::LimitGive].push(want.limit_give);
            columns[Column::LimitReceive].push(want.limit_receive);
        }
        if columns[Column::LimitGive][first_want_index..].iter().all(|&limit| limit == offer.quantity) {
            columns[Column::LimitGive].truncate(first_want_index);
        } else {
            tag |= tag::HAS_LIMIT_GIVES;
        }
        for (column, text) in TEXT_COLUMNS.into_iter().zip([&offer.client_reference, &offer.offer_key]) {
            columns[column].push(text.len() as u64);
            if !text.is_empty() {
                self.text.extend_from_slice(text.as_bytes());
            }
        }
        self.push_entry(offer.offer_id, offer.version, offer.filled_quantity, tag);
    }

    /// Returns `tag_bit` if it has pushed `value`, and otherwise 0.
    #[inline(always)]
    fn push_if(&mut self, is_present: bool, column: Column, value: u64, tag_bit: u64) -> u64 {
        if !is_present {
            return 0;
        }
        self.columns[column].push(value);
        tag_bit
    }

    #[inline(always)]
    fn push_entry(&mut self, offer_id: OfferId, version: Revision, filled_quantity: u64, mut tag: u64) {
        let (version, post_revision) = (version.0, offer_id.post_revision().0);
        let (increment, age) =
            (version.wrapping_sub(self.previous_version), version.wrapping_sub(post_revision));
        if increment <= 1 {
            tag |= increment * tag::ORDER;
        } else {
            // A feed is ordered by version, and a snapshot mostly by post revision.
            let version_step = encode_difference(version, self.previous_version);
            let post_step = encode_difference(post_revision, self.previous_post_revision);
            tag |= self.push_if(true, Column::Step, version_step.min(post_step), tag::HAS_STEP)
                | (u64::from(post_step <= version_step) * tag::ORDER);
        }
        tag |= self.push_if(age != 0, Column::Age, age, tag::HAS_AGE)
            | self.push_if(
                filled_quantity != 0,
                Column::FilledQuantity,
                filled_quantity,
                tag::HAS_FILLED_QUANTITY,
            );
        self.columns[Column::Tag].push(tag);
        (self.previous_version, self.previous_post_revision) = (version, post_revision);
    }

    /// Returns the block, and the length of its prefix that is the same block without client references and keys.
    /// A block without entries is empty.
    pub fn take_block(&mut self) -> (Vec<u8>, usize) {
        let (entry_count, row_count) = (self.count_entries(), self.count_rows());
        assert!(row_count <= MAX_ROW_COUNT, "row_count {row_count} exceeds {MAX_ROW_COUNT}");
        if entry_count == 0 {
            return Default::default();
        }
        let Self { columns, packer, text, .. } = self;
        let has_lists =
            columns[Column::WantGood].len() >= columns[Column::MemberId].len() + MIN_EXTRA_WANT_COUNT;
        let mut block = Vec::with_capacity(64 + 16 * row_count);
        append_varints(&mut block, [FORMAT_BYTE.into(), entry_count as u64]);
        for column in std::iter::once(Column::Tag).chain(ENTRY_COLUMNS.map(|(column, _)| column)) {
            packer.append_column(&mut block, &mut columns[column], false);
        }
        for column in WANT_COLUMNS {
            packer.append_column(&mut block, &mut columns[column], has_lists);
        }
        let public_length = block.len();
        if !text.is_empty() {
            for column in TEXT_COLUMNS {
                packer.append_column(&mut block, &mut columns[column], false);
            }
            packer.append_compressed(&mut block, text);
        }
        TEXT_COLUMNS.into_iter().for_each(|column| columns[column].clear());
        text.clear();
        (self.previous_version, self.previous_post_revision) = (0, 0);
        // Gateways retain blocks, and account for their length.
        block.shrink_to_fit();
        (block, public_length)
    }
}
