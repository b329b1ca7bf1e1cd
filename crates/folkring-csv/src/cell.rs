//! Integers and text as spreadsheets write them. A spelling with two readings is an error, never a guess.

use std::borrow::Cow;

use crate::DecimalSeparator;

pub(crate) const GROUP_SEPARATORS: [char; 9] =
    [',', '.', ' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '\u{2019}', '_'];

/// Parses a non-negative integer with optional digit grouping (`1 234`) or zero fraction (`12.00`).
///
/// Without `decimal_separator`, `1,234` is accepted only if `delimiter` is a comma, because no locale has the comma as
/// both field delimiter and decimal mark. The error completes the sentence "the value ...".
pub(crate) fn parse_integer(
    text: &str,
    delimiter: u8,
    decimal_separator: Option<DecimalSeparator>,
) -> Result<u64, &'static str> {
    const NOT_AN_INTEGER: &str = "is not a non-negative whole number";
    if let Ok(value) = text.parse() {
        return Ok(value);
    }
    if text.contains(['e', 'E']) && text.replace(',', ".").parse::<f64>().is_ok() {
        return parse_scientific(text)
            .ok_or("may have lost digits in scientific notation; format the column as a plain number");
    }
    let text = text.strip_prefix(['+', '\'']).unwrap_or(text);
    let mut groups: Vec<&str> = text.split(GROUP_SEPARATORS).collect();
    let mut separators: Vec<&str> = text.matches(GROUP_SEPARATORS).collect();
    if groups.iter().any(|group| group.is_empty() || !group.bytes().all(|byte| byte.is_ascii_digit())) {
        return Err(NOT_AN_INTEGER);
    }
    let is_decimal = |separator: &&str| decimal_separator.is_some_and(|decimal| decimal.0 == *separator);
    if is_grouping(&groups, &separators) && !separators.iter().any(is_decimal) {
        if decimal_separator.is_none() && (separators == ["."] || (separators == [","] && delimiter != b','))
        {
            return Err(
                "is ambiguous: the separator may mark thousands or decimals; pass --decimal-separator",
            );
        }
    } else {
        let has_zero_fraction =
            separators.pop().is_some_and(|last| {
                is_decimal(&last) || (decimal_separator.is_none() && matches!(last, "." | ","))
            }) && groups.pop().is_some_and(|fraction| fraction.bytes().all(|byte| byte == b'0'));
        if !has_zero_fraction || !is_grouping(&groups, &separators) || separators.iter().any(is_decimal) {
            return Err(decimal_separator
                .map_or(NOT_AN_INTEGER, |_| "is not a whole number with this --decimal-separator"));
        }
    }
    groups.concat().parse().map_err(|_| "does not fit in 64 bits")
}

/// Accepts `1.234E+03`, in which every digit is present, but not `1.2E+03`, which may have been rounded.
fn parse_scientific(text: &str) -> Option<u64> {
    let (mantissa, exponent) = text.split_once(['e', 'E'])?;
    let (whole, fraction) = mantissa.split_once(['.', ',']).unwrap_or((mantissa, ""));
    let (digits, rest) = fraction.split_at_checked(exponent.parse().ok()?)?;
    [whole, digits].concat().parse().ok().filter(|_| rest.bytes().all(|byte| byte == b'0'))
}

/// Accepts groups of three digits and the Indian form `12,34,567`.
pub(crate) fn is_grouping(groups: &[&str], separators: &[&str]) -> bool {
    let [first, middle @ .., last] = groups else { return true };
    separators.iter().all(|separator| *separator == separators[0])
        && first.len() <= 3
        && !first.starts_with('0')
        && last.len() == 3
        && [2, 3].iter().any(|&length| middle.iter().all(|group| group.len() == length))
}

/// Whether `text` has the form in which a spreadsheet saves a long number, such as `4.00638E+12`.
pub(crate) fn is_rounded_number(text: &str) -> bool {
    let are_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let Some((mantissa, exponent)) = text.split_once('+') else { return false };
    let Some(mantissa) = mantissa.strip_suffix(['e', 'E']) else { return false };
    let (whole, fraction) = mantissa.split_once(['.', ',']).unwrap_or((mantissa, "0"));
    whole.len() == 1 && [whole, fraction, exponent].into_iter().all(are_digits)
}

/// Whether `text` is what a spreadsheet saves for a cell that it could not evaluate or display, such as `#NAME?`.
pub(crate) fn is_error_value(text: &str) -> bool {
    let is_name = |name: &str| {
        name.len() >= 3 && name.chars().all(|letter| letter.is_uppercase() || "/0¡¿".contains(letter))
    };
    match text.strip_prefix('#') {
        Some(rest) => {
            ["N/A", "NV"].contains(&rest)
                || rest.strip_suffix(['!', '?']).is_some_and(is_name)
                || (rest.len() >= 2 && rest.bytes().all(|byte| byte == b'#'))
        }
        None => text.strip_prefix("Err:").is_some_and(|code| code.len() == 3 && code.parse::<u16>().is_ok()),
    }
}

/// Leading apostrophes are skipped so that `=A1` and `'=A1` have different escaped forms.
fn needs_escape(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    text.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
        || text.starts_with(char::is_control)
        || text.trim().len() != text.len()
        || is_rounded_number(text)
        || is_error_value(text)
}

/// Prefixes an apostrophe to text that a spreadsheet would evaluate, or that the import would trim or refuse.
pub(crate) fn escape_text(text: &str) -> Cow<'_, str> {
    if needs_escape(text) { format!("'{text}").into() } else { text.into() }
}

/// Reverses [`escape_text`]; trims a cell that was not escaped.
pub(crate) fn unescape_text(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|text| needs_escape(text)).unwrap_or_else(|| cell.trim())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_unambiguous_integer_spellings() {
        for text in
            ["1234567", "1,234,567", "1.234.567,00", "1 234 567", "1'234'567", "12,34,567", "1234567.000"]
        {
            assert_eq!(parse_integer(text, b';', None), Ok(1_234_567), "{text}");
        }
        assert_eq!(parse_integer("1,234", b',', None), Ok(1234));
        assert_eq!(parse_integer("1.2340E+03", b',', None), Ok(1234));
        assert_eq!(parse_integer("12,0", b';', None), Ok(12));
    }

    #[test]
    fn rejects_ambiguous_and_inexact_integers() {
        for (text, expected) in [
            ("1.000", "ambiguous"),
            ("1,234", "ambiguous"),
            ("1.5", "whole"),
            ("0.500", "whole"),
            ("-3", "whole"),
            ("1 2", "whole"),
            ("1,234.567", "whole"),
            ("1,23E+11", "scientific"),
            ("18446744073709551616", "64 bits"),
        ] {
            assert!(parse_integer(text, b';', None).unwrap_err().contains(expected), "{text}");
        }
    }

    #[test]
    fn stated_decimal_separator_is_never_read_as_grouping() {
        for (text, expected) in [
            ("1.234", Some(1234)),
            ("1,000", Some(1)),
            ("1.234,00", Some(1234)),
            ("1 234", Some(1234)),
            ("1,234", None),
            ("1,000,000", None),
            ("12.00", None),
        ] {
            let swapped_text = text.replace('.', "#").replace(',', ".").replace('#', ",");
            for (text, separator) in [(text, ","), (&swapped_text, ".")] {
                assert_eq!(parse_integer(text, b',', separator.parse().ok()).ok(), expected, "{text}");
            }
        }
    }

    #[test]
    fn escaped_text_is_no_formula_and_round_trips() {
        let alphabet = ["", "'", "=", "-", "@", "+", " ", "\t", "\r", "a"];
        for index in 0..10_000 {
            let text: String = [1, 10, 100, 1000].iter().map(|unit| alphabet[index / unit % 10]).collect();
            let escaped = escape_text(&text);
            assert!(!escaped.starts_with(['=', '-', '@', '+', ' ', '\t', '\r']), "{escaped:?}");
            assert_eq!(unescape_text(&escaped), text);
        }
    }
}
