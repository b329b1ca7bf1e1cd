//! Notices that a spreadsheet has replaced the last digits of long member ids by zeros, which makes them other members'.

use folkring_book::MemberId;

use crate::Result;
use crate::header::Column;
use crate::spelling::SPREADSHEET_DIGIT_COUNT;

/// Exact ids end in this many zeros by chance in one file of 10,000.
const MIN_ZERO_COUNT: u32 = 4;
/// An id that also has zeros in this many of its first digits is a round number by intent.
const ROUND_DIGIT_COUNT: u32 = 3;

#[derive(Default)]
pub(crate) struct LongMemberIds {
    has_exact_id: bool,
    /// Each with its first row, until `zero_count` has reached [`MIN_ZERO_COUNT`].
    rounded_ids: Vec<(MemberId, u64)>,
    zero_count: u32,
}

impl LongMemberIds {
    pub fn add_id(&mut self, member_id: MemberId, row_number: u64) {
        let excess_count = (member_id.0.max(1).ilog10() + 1).saturating_sub(SPREADSHEET_DIGIT_COUNT as u32);
        let ends_in_zeros = |zero_count| member_id.0.is_multiple_of(10_u64.pow(zero_count));
        self.has_exact_id |= !ends_in_zeros(excess_count);
        if excess_count > 0
            && self.zero_count < MIN_ZERO_COUNT
            && !ends_in_zeros(excess_count + ROUND_DIGIT_COUNT)
            && self.rounded_ids.iter().all(|(other, _)| *other != member_id)
        {
            self.rounded_ids.push((member_id, row_number));
            self.zero_count += excess_count;
        }
    }

    pub fn check_rounding(&self) -> Result<()> {
        if self.has_exact_id || self.zero_count < MIN_ZERO_COUNT {
            return Ok(());
        }
        let (member_id, row_number) = self.rounded_ids[0];
        let cause = format!(
            "{member_id} and every other long id of the file have only zeros after {SPREADSHEET_DIGIT_COUNT} digits, as \
             when a spreadsheet has rounded them; format the column as text and enter them again, or pass \
             --exact-references if they are right"
        );
        Err(Column::MemberId.build_error(row_number, cause))
    }
}
