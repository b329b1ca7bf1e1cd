//! Unpacks and checks all columns of a block, and then assembles its entries.

use std::hint::select_unpredictable;

use folkring_book::limits::{MAX_CLIENT_REFERENCE_BYTES, MAX_OFFER_KEY_BYTES};
use folkring_book::{
    CompactString, Good, MemberId, Offer, OfferChange, OfferId, OfferStatus, Revision, SLOT_COUNT, Slot,
    Want, Wants,
};

use crate::input::{Result, check_limit, take_varint};
use crate::layout::{Column, Columns, ENTRY_COLUMNS, TEXT_COLUMNS, decode_difference, tag};
use crate::unpacking::Unpacker;
use crate::{DecodeError, FORMAT_BYTE, MAX_ROW_COUNT};

/// Decodes untrusted blocks, reusing its buffers between calls.
#[derive(Default)]
pub struct Decoder {
    /// Each has a 0 after its values, so that a cursor can load a value before it knows whether it is present.
    columns: Columns<Vec<u64>>,
    text: String,
    unpacker: Unpacker,
}

impl Decoder {
    /// Calls `visit` for each entry in order. The input is checked first, so an error visits nothing.
    #[inline]
    pub fn visit_changes(&mut self, block: &[u8], mut visit: impl FnMut(OfferChange)) -> Result<()> {
        if block.is_empty() {
            return Ok(());
        }
        self.read_columns(block)?;
        let columns = Columns(self.columns.0.each_ref().map(Vec::as_slice));
        let mut cursor = Cursor { columns, text: &self.text };
        let (mut version, mut post_revision) = (0_u64, 0);
        for &tag in self.get_values(Column::Tag) {
            let age = cursor.take_if(Column::Age, tag & tag::HAS_AGE);
            version = match (tag & tag::HAS_STEP != 0, tag & tag::ORDER != 0) {
                (false, is_next) => version.wrapping_add(is_next.into()),
                (true, false) => decode_difference(cursor.take_value(Column::Step), version),
                (true, true) => {
                    decode_difference(cursor.take_value(Column::Step), post_revision).wrapping_add(age)
                }
            };
            post_revision = version.wrapping_sub(age);
            let slot = Slot(cursor.take_if(Column::Slot, tag & tag::HAS_SLOT) as u16);
            let filled_quantity = cursor.take_if(Column::FilledQuantity, tag & tag::HAS_FILLED_QUANTITY);
            let (version, status) = (Revision(version), OfferStatus::ALL[(tag & tag::STATUS_MASK) as usize]);
            if tag & tag::HAS_TERMS == 0 {
                let offer_id = OfferId::new(Revision(post_revision), slot);
                visit(OfferChange::Progress { offer_id, version, filled_quantity, status });
                continue;
            }
            let (member_id, quantity) =
                (MemberId(cursor.take_value(Column::MemberId)), cursor.take_value(Column::Quantity));
            let slot = if tag & tag::HAS_SLOT == 0 { member_id.slot() } else { slot };
            visit(OfferChange::Whole(Offer {
                offer_id: OfferId::new(Revision(post_revision), slot),
                version,
                member_id,
                give_good: Good(cursor.take_value(Column::GiveGood) as u32),
                quantity,
                filled_quantity,
                wants: cursor.take_wants(tag, quantity),
                lot_size: cursor.take_if(Column::LotSize, tag & tag::HAS_LOT_SIZE),
                minimum_fill: cursor.take_if(Column::MinimumFill, tag & tag::HAS_MINIMUM_FILL),
                expires_at: Some(cursor.take_if(Column::ExpiresAt, tag & tag::HAS_EXPIRY))
                    .filter(|&time| time != 0),
                client_reference: cursor.take_text(Column::ReferenceLength),
                offer_key: cursor.take_text(Column::KeyLength),
                status,
            }));
        }
        Ok(())
    }

    fn get_values(&self, column: Column) -> &[u64] {
        self.columns[column].split_last().map_or(&[], |(_, values)| values)
    }

    fn read_column(&mut self, input: &mut &[u8], column: Column, length: usize) -> Result<()> {
        let max_value = match column {
            Column::Tag => tag::MAX_VALUE,
            Column::Slot => SLOT_COUNT as u64 - 1,
            Column::GiveGood | Column::WantGood => u32::MAX.into(),
            _ => u64::MAX,
        };
        let values = &mut self.columns[column];
        values.resize(length + 1, 0);
        values[length] = 0;
        let result = self.unpacker.read_column(input, &mut values[..length]).and_then(|()| {
            // Each maximum is a mask.
            if max_value != u64::MAX && values.iter().fold(0, |bits, value| bits | value) > max_value {
                check_limit("value", values.iter().copied().max().unwrap_or(0), max_value as usize)?;
            }
            Ok(())
        });
        result.map_err(|error| DecodeError(format!("column {column:?}: {error}")))
    }

    fn read_columns(&mut self, mut block: &[u8]) -> Result<()> {
        let input = &mut block;
        let format = take_varint(input)?;
        if format != u64::from(FORMAT_BYTE) {
            return Err(DecodeError(format!("format is {format}, expected {FORMAT_BYTE}")));
        }
        let entry_count = check_limit("entry count", take_varint(input)?, MAX_ROW_COUNT)?;
        self.read_column(input, Column::Tag, entry_count)?;
        // The bits above `HAS_TERMS` describe the terms.
        let is_invalid = |tag: &&u64| (**tag & tag::HAS_TERMS == 0) & (**tag > tag::HAS_TERMS);
        if let Some(tag) = self.get_values(Column::Tag).iter().find(is_invalid) {
            return Err(DecodeError(format!("tag {tag} has bits of terms, but no terms")));
        }
        let used_bits = self.get_values(Column::Tag).iter().fold(0, |bits, tag| bits | tag);
        for (column, tag_bit) in ENTRY_COLUMNS {
            let tags = if used_bits & tag_bit == 0 { &[] } else { self.get_values(Column::Tag) };
            let length = tags.iter().map(|tag| tag & tag_bit).sum::<u64>() / tag_bit;
            self.read_column(input, column, length as usize)?;
        }
        let (want_count, limit_give_count) = self.count_wants();
        check_limit("row count", want_count.saturating_add(entry_count as u64), MAX_ROW_COUNT)?;
        self.read_column(input, Column::WantGood, want_count as usize)?;
        self.read_column(input, Column::LimitGive, limit_give_count as usize)?;
        self.read_column(input, Column::LimitReceive, want_count as usize)?;
        self.text.clear();
        if input.is_empty() { Ok(()) } else { self.read_text(input) }
    }

    /// Returns the number of all alternatives, and of those with a `limit_give` of their own.
    fn count_wants(&self) -> (u64, u64) {
        let mut counts = self.get_values(Column::WantCount).iter().copied();
        let (mut want_count, mut limit_give_count) = (0_u64, 0_u64);
        for &tag in self.get_values(Column::Tag) {
            // The limit keeps the sums from overflowing, and is still too high for the block.
            let count = if tag & tag::HAS_WANT_COUNT == 0 {
                1
            } else {
                counts.next().unwrap_or(0).min(u32::MAX.into())
            };
            let count = count * u64::from(tag & tag::HAS_TERMS != 0);
            want_count += count;
            limit_give_count += count * u64::from(tag & tag::HAS_LIMIT_GIVES != 0);
        }
        (want_count, limit_give_count)
    }

    fn read_text(&mut self, input: &mut &[u8]) -> Result<()> {
        let mut total_length = 0;
        for (column, name, max_length) in [
            (Column::ReferenceLength, "client_reference length", MAX_CLIENT_REFERENCE_BYTES),
            (Column::KeyLength, "offer_key length", MAX_OFFER_KEY_BYTES),
        ] {
            self.read_column(input, column, self.get_values(Column::MemberId).len())?;
            for &length in self.get_values(column) {
                total_length += check_limit(name, length, max_length)?;
            }
        }
        let mut bytes = std::mem::take(&mut self.text).into_bytes();
        self.unpacker.read_compressed(input, &mut bytes, total_length)?;
        let create_error = || DecodeError("a client_reference or offer_key is not UTF-8".into());
        self.text = String::from_utf8(bytes).map_err(|_| create_error())?;
        let ([reference_lengths, key_lengths], mut end) =
            (TEXT_COLUMNS.map(|column| self.get_values(column)), 0);
        for length in reference_lengths.iter().zip(key_lengths).flat_map(<[_; 2]>::from) {
            end += *length as usize;
            self.text.is_char_boundary(end).then_some(()).ok_or_else(create_error)?;
        }
        Ok(())
    }
}

/// The unread values of a block whose lengths have been checked.
struct Cursor<'a> {
    columns: Columns<&'a [u64]>,
    text: &'a str,
}

impl<'a> Cursor<'a> {
    /// Returns 0 if `tag_bit` is 0, without a branch on that.
    #[inline(always)]
    fn take_if(&mut self, column: Column, tag_bit: u64) -> u64 {
        let values = self.columns[column];
        self.columns[column] = &values[usize::from(tag_bit != 0)..];
        select_unpredictable(tag_bit != 0, values[0], 0)
    }

    #[inline(always)]
    fn take_value(&mut self, column: Column) -> u64 {
        self.take_values(column, 1)[0]
    }

    #[inline(always)]
    fn take_values(&mut self, column: Column, count: usize) -> &'a [u64] {
        let values;
        (values, self.columns[column]) = self.columns[column].split_at(count);
        values
    }

    #[inline(always)]
    fn take_wants(&mut self, tag: u64, quantity: u64) -> Wants {
        let has_limit_gives = tag & tag::HAS_LIMIT_GIVES != 0;
        if tag & tag::HAS_WANT_COUNT == 0 {
            let limit_give = self.take_if(Column::LimitGive, tag & tag::HAS_LIMIT_GIVES);
            // Collecting is several times slower than filling the inline buffer.
            return Wants::from([Want {
                good: Good(self.take_value(Column::WantGood) as u32),
                limit_give: select_unpredictable(has_limit_gives, limit_give, quantity),
                limit_receive: self.take_value(Column::LimitReceive),
            }]);
        }
        let count = self.take_value(Column::WantCount) as usize;
        let (goods, limit_receives) =
            (self.take_values(Column::WantGood, count), self.take_values(Column::LimitReceive, count));
        let limit_gives = self.take_values(Column::LimitGive, if has_limit_gives { count } else { 0 });
        let build_want = |index: usize| Want {
            good: Good(goods[index] as u32),
            limit_give: limit_gives.get(index).copied().unwrap_or(quantity),
            limit_receive: limit_receives[index],
        };
        Wants::from_vec((0..count).map(build_want).collect())
    }

    #[inline(always)]
    fn take_text(&mut self, length_column: Column) -> CompactString {
        if self.text.is_empty() {
            return CompactString::default();
        }
        let length = self.take_value(length_column) as usize;
        let text;
        (text, self.text) = self.text.split_at(length);
        text.into()
    }
}
