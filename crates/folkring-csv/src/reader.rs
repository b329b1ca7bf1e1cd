//! Parses and validates the rows of an offer file one at a time.

use std::io::Read;
use std::ops::RangeInclusive;

use csv::ByteRecord;
use encoding_rs_io::DecodeReaderBytesBuilder;
use folkring_book::limits::{MAX_CLIENT_REFERENCE_BYTES, MAX_QUANTITY};
use folkring_book::{Good, MemberId, OfferTerms, Want};
use serde::{Deserialize, Serialize};

use crate::cell::{is_error_value, is_rounded_number, parse_integer, unescape_text};
use crate::header::{Column, HEADER_SEARCH_BYTES, Header, REQUIRED_COLUMN_COUNT, configure_reader};
use crate::time::{AMBIGUOUS_DATE, parse_ordered_time};
use crate::{Error, FileFormat, Result};

/// Appended to the input. The parser accepts an unclosed quote, which would silently absorb every later
/// row; it also absorbs this marker, which reveals it.
const END_MARKER: &[u8] = b"\xffend";
const MAX_QUOTED_CHARACTERS: usize = 70;

#[derive(Serialize, Deserialize)]
pub(crate) struct Row {
    pub number: u64,
    /// 0 if the file has no such column.
    pub offer_id: u64,
    /// The fills that an export has subtracted from `terms.quantity`.
    pub filled_quantity: u64,
    /// `client_reference` is the `offer_ref`. Only a sync accepts a `quantity` of 0.
    pub terms: OfferTerms,
}

/// Calls `add_row` for each non-empty data row. Returns the header.
pub(crate) fn read_rows(
    input: impl Read,
    format: FileFormat,
    mut add_row: impl FnMut(Row) -> Result<()>,
) -> Result<Header> {
    let mut text = DecodeReaderBytesBuilder::new()
        .encoding(format.encoding.map(|encoding| encoding.0))
        .utf8_passthru(format.encoding.is_none())
        .bom_override(true)
        .strip_bom(true)
        .build(input);
    let mut prefix = Vec::new();
    text.by_ref().take(HEADER_SEARCH_BYTES).read_to_end(&mut prefix)?;
    let header = Header::find(&prefix)?;
    let suffix = [&[header.terminator], END_MARKER].concat();
    let mut reader = configure_reader(header.delimiter, header.terminator)
        .from_reader(prefix.chain(text).chain(&suffix[..]));
    let mut record = ByteRecord::new();
    let (mut number, mut record_count) = (1, 0);
    // The number and the end offset of the first row that has fewer cells than the header.
    let mut first_short_row = None;
    while reader.read_byte_record(&mut record)? {
        record_count += 1;
        if record.as_slice() == END_MARKER {
            // After a final line ending, an empty line precedes the marker.
            return match first_short_row {
                Some((number, end_offset))
                    if end_offset + END_MARKER.len() as u64 == reader.position().byte() =>
                {
                    Err(Error::InvalidFile(format!(
                        "row {number}: the file may be truncated, because this row has no line ending and fewer cells \
                         than the header; add the line ending if the row is complete"
                    )))
                }
                _ => Ok(header),
            };
        }
        // The parser skips empty lines, so the row's first line is computed from its end.
        let embedded_line_count = record.as_slice().iter().filter(|&&byte| byte == b'\n').count() as u64;
        let is_unclosed = record.as_slice().ends_with(END_MARKER);
        number = match header.terminator {
            b'\n' => reader.position().line() - embedded_line_count - u64::from(!is_unclosed),
            _ => reader.position().record(),
        };
        let parser = RowParser { format, header: &header, record: &record, number };
        if record_count <= header.record_count {
            if parser.resembles_offer() {
                return Err(Error::InvalidFile(format!(
                    "row {number}: an offer precedes the header; move the header above it"
                )));
            }
        } else if !is_unclosed
            && !record.as_slice().trim_ascii().is_empty()
            && record.as_slice() != header.names.as_slice()
        {
            add_row(parser.parse_row()?)?;
            if record.len() < header.names.len() {
                first_short_row.get_or_insert((number, reader.position().byte()));
            }
        }
    }
    Err(Error::InvalidFile(format!("row {number}: a quotation mark is never closed")))
}

struct RowParser<'a> {
    format: FileFormat,
    header: &'a Header,
    record: &'a ByteRecord,
    number: u64,
}

impl RowParser<'_> {
    /// Whether every required number is present, valid or not.
    fn resembles_offer(&self) -> bool {
        let indexes = &self.header.field_indexes[Column::MemberId as usize..REQUIRED_COLUMN_COUNT];
        let get_first_byte = |index| self.record.get(index)?.trim_ascii().first();
        indexes.iter().flatten().all(|&index| get_first_byte(index).is_some_and(u8::is_ascii_digit))
    }

    fn parse_row(&self) -> Result<Row> {
        let column_count = self.header.names.len();
        // If the last column may be empty, a surplus empty cell can be that column's, shifted by an unquoted delimiter.
        let is_last_optional =
            !self.header.field_indexes[..REQUIRED_COLUMN_COUNT].contains(&Some(column_count - 1));
        if self.record.iter().skip(column_count).any(|cell| is_last_optional || !cell.trim_ascii().is_empty())
        {
            return Err(Error::InvalidFile(format!(
                "row {}: {} cells, but the header has {column_count} columns; quote any value that contains {:?}",
                self.number,
                self.record.len(),
                char::from(self.header.delimiter)
            )));
        }
        // The rest of a line ending would make the parser keep the quotation marks of the first cell.
        if let [b'\r' | b'\n', rest @ ..] = &self.record[0]
            && rest.trim_ascii_start().starts_with(b"\"")
        {
            return Err(Error::InvalidFile(format!(
                "row {}: the file mixes line endings; save it with LF, CR LF or CR only",
                self.number
            )));
        }
        let cell = self.get_cell(Column::OfferRef)?;
        if is_rounded_number(cell.trim()) {
            let cause = "may have lost digits in scientific notation; format the column as text, or put an apostrophe \
                         before a reference that is spelled like this";
            return Err(self.reject_value(Column::OfferRef, cell, cause));
        }
        if is_error_value(cell.trim()) {
            let cause = "is a spreadsheet's error value, which has replaced the reference; format the column as text, or \
                         put an apostrophe before a reference that is spelled like this";
            return Err(self.reject_value(Column::OfferRef, cell, cause));
        }
        let reference = unescape_text(cell);
        if reference.len() > MAX_CLIENT_REFERENCE_BYTES {
            return Err(self.reject_value(
                Column::OfferRef,
                reference,
                &format!("is longer than {MAX_CLIENT_REFERENCE_BYTES} bytes"),
            ));
        }
        let expiry = Some(self.get_cell(Column::ExpiresAt)?.trim()).filter(|text| !text.is_empty());
        let terms = OfferTerms {
            client_reference: reference.into(),
            member_id: MemberId(self.parse_number(Column::MemberId, 0..=u64::MAX)?),
            give_good: self.parse_good(Column::GiveGood)?,
            quantity: self.parse_number(Column::Quantity, 0..=MAX_QUANTITY)?,
            wants: [Want {
                good: self.parse_good(Column::WantGood)?,
                limit_give: self.parse_number(Column::LimitGive, 1..=MAX_QUANTITY)?,
                limit_receive: self.parse_number(Column::LimitReceive, 1..=MAX_QUANTITY)?,
            }]
            .into(),
            lot_size: self.parse_number(Column::LotSize, 0..=MAX_QUANTITY)?,
            minimum_fill: self.parse_number(Column::MinimumFill, 0..=MAX_QUANTITY)?,
            expires_at: expiry.map(|text| self.parse_expiry(text)).transpose()?,
        };
        let filled_quantity = self.parse_number(Column::FilledQuantity, 0..=MAX_QUANTITY)?;
        Ok(Row {
            number: self.number,
            offer_id: self.parse_number(Column::OfferId, 0..=u64::MAX)?,
            filled_quantity,
            terms,
        })
    }

    fn get_cell(&self, column: Column) -> Result<&str> {
        let Some(index) = self.header.field_indexes[column as usize] else { return Ok("") };
        let mut bytes = self.record.get(index).unwrap_or_default();
        while index + 1 == self.record.len()
            && let Some(rest) = bytes.strip_suffix(b"\r")
        {
            bytes = rest;
        }
        let text = str::from_utf8(bytes).map_err(|_| {
            self.reject_value(
                column,
                &String::from_utf8_lossy(bytes),
                "is not UTF-8; name the file's encoding, as in --encoding windows-1252",
            )
        })?;
        // The decoder substitutes this character for invalid bytes.
        if self.format.encoding.is_some() && text.contains(char::REPLACEMENT_CHARACTER) {
            return Err(self.reject_value(
                column,
                text,
                "is not valid in the encoding that --encoding names",
            ));
        }
        if (column as usize) < REQUIRED_COLUMN_COUNT && text.trim_start().is_empty() {
            return Err(column.build_error(self.number, "the value is missing"));
        }
        Ok(text)
    }

    /// An empty optional cell is 0.
    fn parse_number(&self, column: Column, range: RangeInclusive<u64>) -> Result<u64> {
        let text = self.get_cell(column)?.trim();
        if text.is_empty() {
            return Ok(0);
        }
        match parse_integer(text, self.header.delimiter, self.format.decimal_separator) {
            Ok(value) if range.contains(&value) => Ok(value),
            Ok(_) => Err(self.reject_value(
                column,
                text,
                &format!("is outside the range {} to {}", range.start(), range.end()),
            )),
            Err(cause) => Err(self.reject_value(column, text, cause)),
        }
    }

    fn parse_expiry(&self, text: &str) -> Result<u64> {
        parse_ordered_time(text, self.format.date_order).map_err(|cause| {
            let advice = if cause == AMBIGUOUS_DATE { ", or pass --date-order dmy or mdy" } else { "" };
            self.reject_value(Column::ExpiresAt, text, &format!("{cause}{advice}"))
        })
    }

    fn parse_good(&self, column: Column) -> Result<Good> {
        Ok(Good(self.parse_number(column, 0..=u32::MAX.into())? as u32))
    }

    fn reject_value(&self, column: Column, value: &str, cause: &str) -> Error {
        let value: String = value.chars().take(MAX_QUOTED_CHARACTERS).collect();
        column.build_error(self.number, format!("{value:?} {cause}"))
    }
}
