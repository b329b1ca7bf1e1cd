//! What the user states about a file whose spelling has two readings.

use std::str::FromStr;

/// By default, text is UTF-8, and a number or date with two readings is an error.
#[derive(Clone, Copy, Debug, Default)]
pub struct FileFormat {
    /// A byte-order mark takes precedence.
    pub encoding: Option<Encoding>,
    pub decimal_separator: Option<DecimalSeparator>,
    pub date_order: Option<DateOrder>,
    /// References that differ are different offers, however similar they are, and no `member_id` has been rounded.
    pub has_exact_references: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Encoding(pub(crate) &'static encoding_rs::Encoding);

#[derive(Clone, Copy, Debug)]
pub struct DecimalSeparator(pub(crate) &'static str);

/// Applies to dates that begin with two numbers other than the year.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateOrder {
    DayFirst,
    MonthFirst,
}

impl FromStr for Encoding {
    type Err = &'static str;

    fn from_str(label: &str) -> Result<Self, Self::Err> {
        let encoding = encoding_rs::Encoding::for_label_no_replacement(label.as_bytes());
        encoding
            .map(Self)
            .ok_or("expected a WHATWG encoding label, such as windows-1252, utf-16le or shift_jis")
    }
}

impl FromStr for DecimalSeparator {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        [",", "."].into_iter().find(|&separator| separator == text).map(Self).ok_or("expected , or .")
    }
}

impl FromStr for DateOrder {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.to_ascii_lowercase().as_str() {
            "dmy" => Ok(Self::DayFirst),
            "mdy" => Ok(Self::MonthFirst),
            _ => Err("expected dmy or mdy; a date that begins with its year needs no order"),
        }
    }
}
