//! The field `columns` of snapshot chunks and feed frames, in either [`Encoding`](crate::v1::Encoding).
//!
//! [`Decoder`] reads both. [`Encoder`] writes `OfferColumns`, and [`folkring_compact::Encoder`] the compact encoding.

mod encoder;

use folkring_book::{Good, MemberId, Offer, OfferChange, OfferId, OfferStatus, Revision, Want};
pub use folkring_compact as compact;
use prost::Message;

pub use self::encoder::Encoder;
use self::encoder::HAS_TERMS_FLAG;
use crate::ConversionError;
use crate::records::decode_status;
use crate::v1::{OfferColumns, TermsColumns};

/// Unlike `Message::clear`, keeps the buffers of the nested message.
fn clear_columns(columns: &mut OfferColumns) {
    let mut terms = columns.terms.take().unwrap_or_default();
    terms.clear();
    columns.clear();
    columns.terms = Some(terms);
}

/// Decodes `columns` fields, reusing its buffers between calls.
#[derive(Default)]
pub struct Decoder {
    columns: OfferColumns,
    compact: folkring_compact::Decoder,
}

impl Decoder {
    /// Calls `visit` for each entry in order. The input is checked first, so an error visits nothing.
    pub fn visit_changes(
        &mut self,
        encoded: &[u8],
        mut visit: impl FnMut(OfferChange),
    ) -> Result<(), ConversionError> {
        let create_error = |error: &dyn std::error::Error| ConversionError(format!("columns: {error}"));
        if encoded.first() == Some(&folkring_compact::FORMAT_BYTE) {
            return self.compact.visit_changes(encoded, visit).map_err(|error| create_error(&error));
        }
        clear_columns(&mut self.columns);
        self.columns.merge(encoded).map_err(|error| create_error(&error))?;
        let columns = &self.columns;
        let terms = columns.terms.as_ref().expect("clear_columns sets terms");
        check_columns(columns, terms)?;

        let (mut offer_id, mut version) = (OfferId(0), Revision(0));
        let (mut terms_index, mut want_index) = (0, 0);
        for (index, &flags) in columns.flags.iter().enumerate() {
            offer_id.0 = offer_id.0.wrapping_add_signed(columns.offer_id_deltas[index]);
            version.0 = version.0.wrapping_add_signed(columns.version_deltas[index]);
            let (filled_quantity, status) = (columns.filled_quantities[index], decode_flags(flags)?);
            if flags & HAS_TERMS_FLAG == 0 {
                visit(OfferChange::Progress { offer_id, version, filled_quantity, status });
                continue;
            }
            let offer = read_terms(terms, terms_index, want_index);
            terms_index += 1;
            want_index += offer.wants.len();
            visit(OfferChange::Whole(Offer { offer_id, version, filled_quantity, status, ..offer }));
        }
        Ok(())
    }

    /// Like [`Self::visit_changes`], for a snapshot chunk, in which every entry must have terms.
    pub fn visit_offers(
        &mut self,
        encoded: &[u8],
        mut visit: impl FnMut(Offer),
    ) -> Result<(), ConversionError> {
        let mut result = Ok(());
        self.visit_changes(encoded, |change| match change {
            OfferChange::Whole(offer) => visit(offer),
            OfferChange::Progress { offer_id, .. } => {
                result = Err(ConversionError(format!("columns: offer_id {offer_id} has no terms")));
            }
        })?;
        result
    }
}

pub fn decode_changes(encoded: &[u8]) -> Result<Vec<OfferChange>, ConversionError> {
    let mut changes = Vec::new();
    Decoder::default().visit_changes(encoded, |change| changes.push(change))?;
    Ok(changes)
}

pub fn decode_offers(encoded: &[u8]) -> Result<Vec<Offer>, ConversionError> {
    let mut offers = Vec::new();
    Decoder::default().visit_offers(encoded, |offer| offers.push(offer))?;
    Ok(offers)
}

#[inline]
fn decode_flags(flags: u8) -> Result<OfferStatus, ConversionError> {
    decode_status(i32::from(flags & !HAS_TERMS_FLAG))
}

#[inline(always)]
fn read_terms(terms: &TermsColumns, index: usize, first_want_index: usize) -> Offer {
    let want_indexes = first_want_index..first_want_index + terms.want_counts[index] as usize;
    let read_want = |want_index: usize| Want {
        good: Good(terms.want_goods[want_index]),
        limit_give: terms.limit_gives[want_index],
        limit_receive: terms.limit_receives[want_index],
    };
    Offer {
        member_id: MemberId(terms.member_ids[index]),
        give_good: Good(terms.give_goods[index]),
        quantity: terms.quantities[index],
        // Collecting is several times slower than filling the inline buffer.
        wants: if want_indexes.len() == 1 {
            [read_want(first_want_index)].into()
        } else {
            want_indexes.map(read_want).collect()
        },
        lot_size: terms.lot_sizes[index],
        minimum_fill: terms.minimum_fills[index],
        expires_at: Some(terms.expires_at_ms[index]).filter(|unix_ms| *unix_ms != 0),
        client_reference: terms.client_references.get(index).map(Into::into).unwrap_or_default(),
        offer_key: terms.offer_keys.get(index).map(Into::into).unwrap_or_default(),
        ..Offer::default()
    }
}

fn check_columns(columns: &OfferColumns, terms: &TermsColumns) -> Result<(), ConversionError> {
    let entry_count = columns.flags.len();
    let terms_count = columns.flags.iter().filter(|flags| *flags & HAS_TERMS_FLAG != 0).count();
    let want_count = terms.want_counts.iter().map(|count| *count as usize).sum();
    for (name, length, expected_length) in [
        ("offer_id_deltas", columns.offer_id_deltas.len(), entry_count),
        ("version_deltas", columns.version_deltas.len(), entry_count),
        ("filled_quantities", columns.filled_quantities.len(), entry_count),
        ("member_ids", terms.member_ids.len(), terms_count),
        ("give_goods", terms.give_goods.len(), terms_count),
        ("quantities", terms.quantities.len(), terms_count),
        ("lot_sizes", terms.lot_sizes.len(), terms_count),
        ("minimum_fills", terms.minimum_fills.len(), terms_count),
        ("expires_at_ms", terms.expires_at_ms.len(), terms_count),
        ("want_counts", terms.want_counts.len(), terms_count),
        ("want_goods", terms.want_goods.len(), want_count),
        ("limit_gives", terms.limit_gives.len(), want_count),
        ("limit_receives", terms.limit_receives.len(), want_count),
    ] {
        if length != expected_length {
            return Err(ConversionError(format!(
                "column {name} has {length} entries, expected {expected_length}"
            )));
        }
    }
    columns.flags.iter().try_for_each(|flags| decode_flags(*flags).map(drop))
}
