//! Finds the header row, which determines the delimiter and the order of the columns.

use csv::{ByteRecord, ReaderBuilder, Terminator};

use crate::{Error, Result};

/// The header must be within this many bytes of the start, below any title rows.
pub(crate) const HEADER_SEARCH_BYTES: u64 = 64 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Column {
    OfferRef,
    MemberId,
    GiveGood,
    Quantity,
    WantGood,
    LimitGive,
    LimitReceive,
    LotSize,
    MinimumFill,
    ExpiresAt,
    OfferId,
    FilledQuantity,
}

/// Indexed by [`Column`]. `offer_id` distinguishes members' offers that share an `offer_ref`, or names an offer without a
/// key. `filled_quantity` only marks a `quantity` as a remainder.
pub(crate) const COLUMN_NAMES: [&str; 12] = [
    "offer_ref",
    "member_id",
    "give_good",
    "quantity",
    "want_good",
    "limit_give",
    "limit_receive",
    "lot_size",
    "minimum_fill",
    "expires_at",
    "offer_id",
    "filled_quantity",
];
pub(crate) const REQUIRED_COLUMN_COUNT: usize = 7;

/// An unknown column with one of these prefixes is probably a misspelled term, so ignoring it is unsafe.
const TERM_PREFIXES: [(&str, Column); 4] = [
    ("lot", Column::LotSize),
    ("min", Column::MinimumFill),
    ("expir", Column::ExpiresAt),
    ("valid", Column::ExpiresAt),
];

impl Column {
    pub fn build_error(self, row_number: u64, cause: impl std::fmt::Display) -> Error {
        Error::InvalidFile(format!("row {row_number}, column {}: {cause}", COLUMN_NAMES[self as usize]))
    }
}

pub(crate) struct Header {
    pub delimiter: u8,
    pub terminator: u8,
    /// The number of records before the first data row.
    pub record_count: usize,
    pub names: ByteRecord,
    pub field_indexes: [Option<usize>; COLUMN_NAMES.len()],
    pub ignored_columns: Vec<String>,
}

pub(crate) fn configure_reader(delimiter: u8, terminator: u8) -> ReaderBuilder {
    let mut builder = ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(delimiter).terminator(Terminator::Any(terminator));
    builder
}

/// Maps `Offer Ref`, `offer-ref` and `OFFER_REF` to one spelling.
fn normalize_name(name: &[u8]) -> impl Iterator<Item = u8> {
    name.iter().filter(|byte| byte.is_ascii_alphanumeric()).map(u8::to_ascii_lowercase)
}

fn find_column(name: &[u8]) -> Option<usize> {
    COLUMN_NAMES.iter().position(|known| normalize_name(known.as_bytes()).eq(normalize_name(name)))
}

impl Header {
    pub fn find(prefix: &[u8]) -> Result<Self> {
        // Any number of carriage returns may precede a line feed.
        let return_count =
            prefix.windows(2).filter(|pair| matches!(pair, [b'\r', next] if !b"\r\n".contains(next))).count();
        let line_feed_count = prefix.iter().filter(|&&byte| byte == b'\n').count();
        let terminator = if return_count > 2 * line_feed_count { b'\r' } else { b'\n' };
        let (mut best, mut best_count) = (None, 0);
        for (terminator, delimiter) in [terminator, b'\n']
            .into_iter()
            .flat_map(|terminator| b",;\t|".map(|delimiter| (terminator, delimiter)))
        {
            for (index, record) in
                configure_reader(delimiter, terminator).from_reader(prefix).into_byte_records().enumerate()
            {
                let names = record?;
                let known_count = names.iter().filter_map(find_column).count();
                if known_count > best_count {
                    best_count = known_count;
                    best = Some(Self {
                        delimiter,
                        terminator,
                        record_count: index + 1,
                        names,
                        field_indexes: Default::default(),
                        ignored_columns: Vec::new(),
                    });
                }
                if known_count >= REQUIRED_COLUMN_COUNT {
                    break;
                }
            }
        }
        best.ok_or_else(|| build_header_error("no header row was found"))?.assign_columns()
    }

    fn assign_columns(mut self) -> Result<Self> {
        for (field_index, name) in self.names.iter().enumerate() {
            let text = String::from_utf8_lossy(name.trim_ascii());
            let normalized: Vec<u8> = normalize_name(name).collect();
            if let Some(column) = find_column(name) {
                if self.field_indexes[column].replace(field_index).is_some() {
                    return Err(Error::InvalidFile(format!(
                        "the header has column {text:?} twice; remove one"
                    )));
                }
            } else if let Some(&(_, column)) =
                TERM_PREFIXES.iter().find(|(prefix, _)| normalized.starts_with(prefix.as_bytes()))
            {
                let expected = COLUMN_NAMES[column as usize];
                return Err(Error::InvalidFile(format!(
                    "the header has the unknown column {text:?}; rename it to {expected} or remove it"
                )));
            } else if !text.is_empty() {
                self.ignored_columns.push(text.into_owned());
            }
        }
        let missing: Vec<&str> = (0..REQUIRED_COLUMN_COUNT)
            .filter(|&column| self.field_indexes[column].is_none())
            .map(|column| COLUMN_NAMES[column])
            .collect();
        if !missing.is_empty() {
            return Err(build_header_error(&format!("the header lacks {}", missing.join(", "))));
        }
        Ok(self)
    }
}

fn build_header_error(cause: &str) -> Error {
    Error::InvalidFile(format!(
        "{cause}; expected a CSV file with the columns {}",
        COLUMN_NAMES[..REQUIRED_COLUMN_COUNT].join(", ")
    ))
}
