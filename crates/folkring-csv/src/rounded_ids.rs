//! Notices that a spreadsheet has replaced the last digits of long member ids by zeros, which makes them other members'.

use folkring_book::{MemberId, OfferTerms};
use folkring_client::Client;
use folkring_client::v1::Reason;
use futures::{StreamExt, TryStreamExt, stream};

use crate::Result;
use crate::header::Column;
use crate::known_offers::{CONCURRENT_LISTING_COUNT, KnownOffer, read_listing};
use crate::reader::Row;
use crate::spelling::SPREADSHEET_DIGIT_COUNT;

/// Exact ids end in this many zeros by chance in one file of 10,000.
const MIN_ZERO_COUNT: u32 = 4;
/// An id that also has zeros in this many of its first digits is a round number by intent.
const ROUND_DIGIT_COUNT: u32 = 3;

#[derive(Default)]
pub(crate) struct LongMemberIds {
    has_exact_id: bool,
    /// Each with its first row, until `zero_count` has reached [`MIN_ZERO_COUNT`].
    rounded_ids: Vec<(OfferTerms, u64)>,
    zero_count: u32,
}

fn count_excess_digits(member_id: MemberId) -> u32 {
    (member_id.0.max(1).ilog10() + 1).saturating_sub(SPREADSHEET_DIGIT_COUNT as u32)
}

/// Whether `member_id` has an offer with the reference and the given good of `terms`. A member's token sees no other member.
async fn has_offer(client: &Client, member_id: MemberId, terms: &OfferTerms) -> Result<bool> {
    let offers = match read_listing(client, member_id, "all").await {
        Err(error) if error.reason == Reason::PermissionDenied => return Ok(false),
        result => result?,
    };
    Ok((offers.into_iter().map(KnownOffer::from))
        .any(|offer| offer.offer_ref == terms.client_reference && offer.terms.give_good == terms.give_good))
}

impl LongMemberIds {
    pub fn add_row(&mut self, row: &Row) {
        let member_id = row.terms.member_id;
        let excess_count = count_excess_digits(member_id);
        let ends_in_zeros = |zero_count| member_id.0.is_multiple_of(10_u64.pow(zero_count));
        self.has_exact_id |= !ends_in_zeros(excess_count);
        if excess_count > 0
            && self.zero_count < MIN_ZERO_COUNT
            && !ends_in_zeros(excess_count + ROUND_DIGIT_COUNT)
            && self.rounded_ids.iter().all(|(other, _)| other.member_id != member_id)
        {
            self.rounded_ids.push((row.terms.clone(), row.number));
            self.zero_count += excess_count;
        }
    }

    pub fn check_rounding(&self) -> Result<()> {
        if self.has_exact_id || self.zero_count < MIN_ZERO_COUNT {
            return Ok(());
        }
        let (OfferTerms { member_id, .. }, row_number) = self.rounded_ids[0];
        let cause = format!(
            "{member_id} and every other long id of the file have only zeros after {SPREADSHEET_DIGIT_COUNT} digits, as \
             when a spreadsheet has rounded them; format the column as text and enter them again, or pass \
             --exact-references if they are right"
        );
        Err(Column::MemberId.build_error(row_number, cause))
    }

    /// Decides the ids with too few zeros for [`Self::check_rounding`]. Each can stand for at most 1,500 others.
    pub async fn check_neighbors(&self, client: &Client) -> Result<()> {
        for (terms, row_number) in self.rounded_ids.iter().filter(|_| !self.has_exact_id) {
            let (member_id, unit) = (terms.member_id, 10_u64.pow(count_excess_digits(terms.member_id)));
            if has_offer(client, member_id, terms).await? {
                continue;
            }
            // A spreadsheet truncates or rounds.
            let reads = stream::iter(member_id.0 - unit / 2..member_id.0 + unit).map(async |id| {
                has_offer(client, MemberId(id), terms).await.map(|found| found.then_some(id))
            });
            let found_ids: Vec<_> = reads.buffered(CONCURRENT_LISTING_COUNT).try_collect().await?;
            if let Some(exact_id) = found_ids.into_iter().flatten().next() {
                let cause = format!(
                    "{member_id} may be {exact_id}, which has an offer {:?}, after a spreadsheet has rounded it to \
                     {SPREADSHEET_DIGIT_COUNT} digits; format the column as text and enter it again, or pass \
                     --exact-references if it is right",
                    terms.client_reference
                );
                return Err(Column::MemberId.build_error(*row_number, cause));
            }
        }
        Ok(())
    }
}
