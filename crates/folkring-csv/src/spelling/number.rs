//! The exact values of a reference that a spreadsheet reads as a number.

use folkring_book::CompactString;

use crate::cell::{GROUP_SEPARATORS, is_grouping};

/// The significant digits that a spreadsheet keeps.
pub(crate) const SPREADSHEET_DIGIT_COUNT: usize = 15;
/// Those that it saves of a fraction in its default format, which has 11 characters.
const FRACTION_DIGIT_COUNTS: [usize; 2] = [9, 10];

/// `digits` times ten to the power of `exponent`.
pub(super) struct Number {
    is_negative: bool,
    /// Without leading and trailing zeros.
    digits: String,
    exponent: i64,
}

impl Number {
    fn new(is_negative: bool, digits: &str, exponent: i64) -> Self {
        let trimmed = digits.trim_end_matches('0');
        let exponent = if trimmed.is_empty() { 0 } else { exponent + (digits.len() - trimmed.len()) as i64 };
        Self { is_negative, digits: trimmed.trim_start_matches('0').to_owned(), exponent }
    }

    pub fn format_reading(&self) -> CompactString {
        let sign = if self.is_negative { '-' } else { '+' };
        format!("{sign}0{}e{}", self.digits, self.exponent).into()
    }

    pub fn is_natural(&self) -> bool {
        !self.is_negative && self.exponent >= 0
    }

    /// The values that remain after a spreadsheet has cut or rounded the digits, or a program has read them as a double.
    pub fn list_roundings(&self) -> Vec<Self> {
        let fraction_counts = FRACTION_DIGIT_COUNTS.into_iter().filter(|_| self.exponent < 0);
        let mut roundings = Vec::new();
        for digit_count in fraction_counts.chain([SPREADSHEET_DIGIT_COUNT]) {
            if let Some((kept, rest @ [next, ..])) = self.digits.as_bytes().split_at_checked(digit_count) {
                let kept = kept.iter().fold(0, |value, digit| 10 * value + u64::from(digit - b'0'));
                let build = |value: u64| {
                    Self::new(self.is_negative, &value.to_string(), self.exponent + rest.len() as i64)
                };
                roundings.extend([build(kept), build(kept + u64::from(*next >= b'5'))]);
            }
        }
        if self.digits.len() > SPREADSHEET_DIGIT_COUNT {
            let double = format!("{}e{}", self.digits, self.exponent).parse::<f64>().unwrap_or_default();
            let doubles = [format!("{double}"), format!("{double:.0}")];
            let doubles = doubles.iter().filter_map(|text| parse_number(text).next());
            roundings.extend(doubles.map(|number| Self { is_negative: self.is_negative, ..number }));
        }
        roundings
    }
}

/// Yields one value, none, or two if a separator can mark thousands or decimals. `text` is in lower case.
pub(super) fn parse_number(text: &str) -> impl Iterator<Item = Number> + use<> {
    list_values(text).unwrap_or_default().into_iter().flatten()
}

fn list_values(text: &str) -> Option<[Option<Number>; 2]> {
    let is_affix = |character| matches!(character, '$' | '€' | '£' | '¥' | ' ' | '+' | '-' | '(' | ')' | '%');
    let body = text.trim_matches(is_affix);
    if !body.starts_with(|character: char| character.is_ascii_digit() || character == '.') {
        return None;
    }
    let prefix = &text[..text.len() - text.trim_start_matches(is_affix).len()];
    let is_negative = prefix.contains(['-', '(']) || text.ends_with('-');
    let (mantissa, exponent) = body.split_once('e').unwrap_or((body, "0"));
    let exponent = i64::from(exponent.parse::<i16>().ok()?) - if text.ends_with('%') { 2 } else { 0 };
    let read_digits = |whole: &str, fraction: &str| {
        let (groups, separators) =
            (Vec::from_iter(whole.split(GROUP_SEPARATORS)), Vec::from_iter(whole.matches(GROUP_SEPARATORS)));
        let digits = groups.concat() + fraction;
        (!digits.is_empty()
            && digits.bytes().all(|byte| byte.is_ascii_digit())
            && is_grouping(&groups, &separators))
        .then(|| Number::new(is_negative, &digits, exponent - fraction.len() as i64))
    };
    let decimal = mantissa.rsplit_once(['.', ',']).and_then(|(whole, fraction)| read_digits(whole, fraction));
    let integer = read_digits(mantissa, "");
    Some(if mantissa.matches('.').count() == 1 { [decimal, integer] } else { [integer, decimal] })
}
