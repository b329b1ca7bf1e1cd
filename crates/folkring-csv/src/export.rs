//! Writes the open offers in the import format, and fills.

use std::collections::HashSet;
use std::io::Write;

use folkring_api::MAX_PAGE_SIZE;
use folkring_api::columns::decode_offers;
use folkring_book::{Offer, SLOT_COUNT};
use folkring_client::{Client, v1};

use crate::cell::{escape_text, normalize_reference};
use crate::header::{COLUMN_NAMES, REQUIRED_COLUMN_COUNT};
use crate::spool::Spool;
use crate::{Result, format_time};

const FILL_COLUMN_NAMES: [&str; 10] = [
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
];

/// Collects offers before writing them, because an optional column appears only if some offer needs it.
pub struct OfferExport {
    offers: Spool<Offer>,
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
    pub fn add_offer(&mut self, mut offer: Offer) -> Result<()> {
        assign_reference(&mut offer);
        self.optional_columns[0] |= offer.lot_size > 0;
        self.optional_columns[1] |= offer.minimum_fill > 0;
        self.optional_columns[2] |= offer.expires_at.is_some();
        self.optional_columns[4] |= offer.filled_quantity > 0;
        self.offer_count += 1;
        Ok(self.offers.push(&normalize_reference(&offer.client_reference), &offer)?)
    }

    fn has_duplicate_reference(&mut self) -> Result<bool> {
        for index in 0..self.offers.partition_count() {
            let offers = self.offers.read_partition(index)?;
            let mut references = HashSet::with_capacity(offers.len());
            if !offers.iter().all(|offer| references.insert(normalize_reference(&offer.client_reference))) {
                return Ok(true);
            }
        }
        Ok(false)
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
            for offer in offers {
                let shared_cells = (
                    escape_text(&offer.client_reference),
                    offer.member_id,
                    offer.give_good,
                    offer.remaining_quantity(),
                );
                let optional_cells = self.format_optional_cells(&offer);
                for want in &offer.wants {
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

    fn format_optional_cells(&self, offer: &Offer) -> Vec<String> {
        let cells = [
            self.optional_columns[0].then(|| offer.lot_size.to_string()),
            self.optional_columns[1].then(|| offer.minimum_fill.to_string()),
            self.optional_columns[2].then(|| offer.expires_at.map(format_time).unwrap_or_default()),
            self.optional_columns[3].then(|| offer.offer_id.to_string()),
            self.optional_columns[4].then(|| offer.filled_quantity.to_string()),
        ];
        cells.into_iter().flatten().collect()
    }
}

/// An offer without a client reference gets its id as `offer_ref`.
pub(crate) fn assign_reference(offer: &mut Offer) {
    if offer.client_reference.is_empty() {
        offer.client_reference = offer.offer_id.0.to_string().into();
    }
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
            writer.serialize((
                (fill.revision, escape_text(&fill.proposal_id), fill.offer_id, fill.version, fill.member_id),
                (fill.give_good, fill.give_quantity, fill.receive_good, fill.receive_quantity),
                fill.committed_at.and_then(|time| time.to_unix_ms()).map(format_time),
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
