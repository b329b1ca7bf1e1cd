//! Writes the open offers in the import format, and fills.

use std::collections::{HashMap, HashSet};
use std::io::Write;

use folkring_api::MAX_PAGE_SIZE;
use folkring_api::columns::decode_offers;
use folkring_book::limits::MAX_CLIENT_REFERENCE_BYTES;
use folkring_book::{Offer, OfferId, SLOT_COUNT};
use folkring_client::{Client, v1};

use crate::cell::escape_text;
use crate::header::{COLUMN_NAMES, REQUIRED_COLUMN_COUNT};
use crate::known_offers::KnownOffer;
use crate::spelling::normalize_reference;
use crate::spool::{Spool, map_partitions};
use crate::{Result, format_time};

const DUPLICATE_MARKER: &str = " (offer ";

const FILL_COLUMN_NAMES: [&str; 13] = [
    "revision",
    "proposal_id",
    "offer_id",
    "version",
    "member_id",
    "give_good",
    "give_quantity",
    "receive_good",
    "receive_quantity",
    "committed_at",
    "give_to_member_id",
    "receive_from_member_id",
    "offer_ref",
];

/// Collects offers before writing them, because an optional column appears only if some offer needs it.
pub struct OfferExport {
    offers: Spool<KnownOffer>,
    offer_count: u64,
    /// Whether `lot_size`, `minimum_fill`, `expires_at`, `offer_id` and `filled_quantity` are needed.
    optional_columns: [bool; 5],
}

impl Default for OfferExport {
    fn default() -> Self {
        Self { offers: Spool::new(), offer_count: 0, optional_columns: [false; 5] }
    }
}

impl OfferExport {
    pub fn add_offer(&mut self, offer: Offer) -> Result<()> {
        self.optional_columns[0] |= offer.lot_size > 0;
        self.optional_columns[1] |= offer.minimum_fill > 0;
        self.optional_columns[2] |= offer.expires_at.is_some();
        self.optional_columns[4] |= offer.filled_quantity > 0;
        self.offer_count += 1;
        let offer = KnownOffer::from(offer);
        Ok(self.offers.push(normalize_reference(&offer.offer_ref), &offer)?)
    }

    fn has_duplicate_reference(&self) -> Result<bool> {
        let has_duplicate = |index| {
            let offers = self.offers.read_partition(index)?;
            let mut references = HashSet::with_capacity(offers.len());
            Ok(!offers.iter().all(|offer| references.insert(normalize_reference(&offer.offer_ref))))
        };
        map_partitions(self.offers.partition_count(), has_duplicate)
            .find(|result| !matches!(result, Ok(false)))
            .unwrap_or(Ok(false))
    }

    /// Returns the number of offers written.
    pub fn write_csv(mut self, output: impl Write) -> Result<u64> {
        self.optional_columns[3] = self.has_duplicate_reference()?;
        let is_present = |index: &usize| {
            index.checked_sub(REQUIRED_COLUMN_COUNT).is_none_or(|index| self.optional_columns[index])
        };
        let names: Vec<&str> =
            (0..COLUMN_NAMES.len()).filter(is_present).map(|index| COLUMN_NAMES[index]).collect();
        let mut writer = create_writer(output, &names)?;
        for index in 0..self.offers.partition_count() {
            let mut offers = self.offers.read_partition(index)?;
            offers.sort_by_cached_key(|offer| offer.offer_id);
            if self.optional_columns[3] {
                rename_duplicates(&mut offers);
            }
            for offer in offers {
                let shared_cells = (
                    escape_text(&offer.offer_ref),
                    offer.terms.member_id,
                    offer.terms.give_good,
                    offer.remaining_quantity(),
                );
                let optional_cells = self.format_optional_cells(&offer);
                for want in &offer.terms.wants {
                    writer.serialize((
                        &shared_cells,
                        want.good,
                        want.limit_give,
                        want.limit_receive,
                        &optional_cells,
                    ))?;
                }
            }
        }
        writer.flush()?;
        Ok(self.offer_count)
    }

    fn format_optional_cells(&self, offer: &KnownOffer) -> Vec<String> {
        let cells = [
            self.optional_columns[0].then(|| offer.terms.lot_size.to_string()),
            self.optional_columns[1].then(|| offer.terms.minimum_fill.to_string()),
            self.optional_columns[2].then(|| offer.terms.expires_at.map(format_time).unwrap_or_default()),
            self.optional_columns[3].then(|| offer.offer_id.to_string()),
            self.optional_columns[4].then(|| offer.filled_quantity.to_string()),
        ];
        cells.into_iter().flatten().collect()
    }
}

/// An `offer_ref` must be unique among the offers of a member, so an offer without a key adds its id to one that is not.
fn rename_duplicates(offers: &mut [KnownOffer]) {
    let mut counts = HashMap::<_, usize>::new();
    let get_key = |offer: &KnownOffer| (offer.terms.member_id, offer.offer_ref.clone());
    offers.iter().for_each(|offer| *counts.entry(get_key(offer)).or_default() += 1);
    for offer in offers.iter_mut().filter(|offer| !offer.has_key && counts[&get_key(offer)] > 1) {
        let suffix = format!("{DUPLICATE_MARKER}{})", offer.offer_id);
        let length = offer.offer_ref.floor_char_boundary(MAX_CLIENT_REFERENCE_BYTES - suffix.len());
        offer.offer_ref = [&offer.offer_ref[..length], &suffix].concat().into();
    }
}

/// Reverses [`rename_duplicates`].
pub(crate) fn split_duplicate_reference(offer_ref: &str) -> Option<(&str, OfferId)> {
    let (reference, offer_id) = offer_ref.strip_suffix(')')?.rsplit_once(DUPLICATE_MARKER)?;
    Some((reference, OfferId(offer_id.parse().ok()?)))
}

/// Text is always quoted, so that a spreadsheet that splits at semicolons or tabs finds no formula in it.
fn create_writer<W: Write>(mut output: W, column_names: &[&str]) -> Result<csv::Writer<W>> {
    writeln!(output, "{}", column_names.join(","))?;
    Ok(csv::WriterBuilder::new()
        .has_headers(false)
        .quote_style(csv::QuoteStyle::NonNumeric)
        .buffer_capacity(1 << 16)
        .from_writer(output))
}

/// Writes the open offers at one revision with their remaining quantities, and returns their number.
/// `report_progress` receives the downloaded fraction.
pub async fn export_offers(
    client: &Client,
    output: impl Write,
    mut report_progress: impl FnMut(f64),
) -> Result<u64> {
    let request = v1::StreamSnapshotRequest { include_client_references: true, ..Default::default() };
    let add_chunk = |state: &mut Result<OfferExport>, chunk: v1::SnapshotChunk| {
        if let Ok(export) = state
            && let Err(error) =
                decode_offers(&chunk.columns)?.into_iter().try_for_each(|offer| export.add_offer(offer))
        {
            *state = Err(error);
        }
        report_progress(f64::from(chunk.completed_slot_count) / SLOT_COUNT as f64);
        Ok(())
    };
    client.download_snapshot(request, || Ok(OfferExport::default()), add_chunk).await??.write_csv(output)
}

/// Writes every fill and returns their number. `report_progress` receives the number written so far.
pub async fn export_fills(
    client: &Client,
    output: impl Write,
    mut report_progress: impl FnMut(u64),
) -> Result<u64> {
    let mut writer = create_writer(output, &FILL_COLUMN_NAMES)?;
    let (mut page_token, mut fill_count) = (String::new(), 0);
    loop {
        let page =
            client.list_fills(v1::ListFillsRequest { page_size: MAX_PAGE_SIZE as u32, page_token }).await?;
        for fill in &page.fills {
            let offer_ref = match fill.offer_key.as_ref().unwrap_or(&fill.client_reference) {
                reference if reference.is_empty() => fill.offer_id.to_string().into(),
                reference => escape_text(reference),
            };
            writer.serialize((
                (fill.revision, escape_text(&fill.proposal_id), fill.offer_id, fill.version, fill.member_id),
                (fill.give_good, fill.give_quantity, fill.receive_good, fill.receive_quantity),
                fill.committed_at.and_then(|time| time.to_unix_ms()).map(format_time),
                (fill.give_to_member_id, fill.receive_from_member_id),
                offer_ref,
            ))?;
        }
        fill_count += page.fills.len() as u64;
        report_progress(fill_count);
        if page.next_page_token.is_empty() {
            writer.flush()?;
            return Ok(fill_count);
        }
        page_token = page.next_page_token;
    }
}
