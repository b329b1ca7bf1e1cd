//! Recognizes two references as one that a spreadsheet or a person has written again.
//!
//! A spreadsheet reads a cell as a value, and saves that value in a format of its own: `004` as `4.0`, and `MAR1` as
//! `2027-03-01`. So references are compared by their *readings*, the values for which they can stand. The import never
//! merges similar references, because `1.1` and `1.10` can be two offers. It reports them.

mod date;
mod number;

use folkring_book::CompactString;
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use rustc_hash::FxHashMap;

use self::date::DateReading;
pub(crate) use self::number::SPREADSHEET_DIGIT_COUNT;
use self::number::{Number, parse_number};

/// Words that programs read as one value: truth values, a missing value, and infinity.
const VALUE_NAMES: [&[&str]; 4] = [
    &["true", "wahr", "vrai", "verdadero", "vero"],
    &["false", "falsch", "faux", "falso"],
    &["nan", "na", "n/a", "null", "none", "<na>"],
    &["inf", "infinity"],
];

/// Removes the differences in letter case, Unicode form, spaces, final periods, typographic punctuation, and the ways to
/// mark a cell as text.
fn normalize_text(reference: &str) -> CompactString {
    let text = reference.strip_prefix("=\"").and_then(|text| text.strip_suffix('"')).unwrap_or(reference);
    let text = text.trim_start_matches('\'');
    if text.bytes().all(|byte| byte.is_ascii_graphic()) {
        let mut normalized = CompactString::from(text.trim_end_matches('.'));
        normalized.make_ascii_lowercase();
        return normalized;
    }
    let replace_punctuation = |character| match character {
        '‘' | '’' => Some('\''),
        '“' | '”' | '„' => Some('"'),
        '\u{2010}'..='\u{2015}' | '\u{2212}' => Some('-'),
        '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{feff}' => None,
        _ => Some(if character.is_control() { ' ' } else { character }),
    };
    let composed = ComposingNormalizerBorrowed::new_nfkc().normalize(text).to_lowercase();
    let composed = String::from_iter(composed.chars().filter_map(replace_punctuation));
    Vec::from_iter(composed.trim_end_matches('.').split_whitespace()).join(" ").into()
}

/// Gives one result for references with the same text, as a person reads it, or with the same number.
pub(crate) fn normalize_reference(reference: &str) -> CompactString {
    let text = normalize_text(reference);
    parse_number(&text).next().map_or(text, |number| number.format_reading())
}

/// How a spreadsheet can evaluate a reference whose value no reading computes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Expression {
    /// `1 1/2` or `12:30`, which becomes a number with a fraction or a sign.
    Fraction,
    /// `+1-555-100`, which becomes any number.
    Arithmetic,
    /// `=A1`, which becomes any text.
    Formula,
}

impl Expression {
    pub fn parse(reference: &str) -> Option<Self> {
        let text = normalize_text(reference);
        let is_numeric = text.contains(char::is_numeric) && !text.contains(char::is_alphabetic);
        if text.starts_with('=') {
            Some(Self::Formula)
        } else if parse_number(&text).next().is_some() {
            None
        } else if text.starts_with(['+', '-', '@']) {
            Some(Self::Arithmetic)
        } else {
            (is_numeric || DateReading::parse(&text).is_some()).then_some(Self::Fraction)
        }
    }

    /// The expressions of which `reference` can be the value.
    pub fn list_sources(reference: &str) -> impl Iterator<Item = Self> {
        let text = normalize_text(reference);
        let number = parse_number(&text).next();
        [
            (Self::Fraction, number.as_ref().is_some_and(|number| !number.is_natural())),
            (Self::Arithmetic, number.is_some()),
            (Self::Formula, !text.starts_with('=')),
        ]
        .into_iter()
        .filter_map(|(expression, is_source)| is_source.then_some(expression))
    }
}

#[derive(Default)]
struct Readings {
    exact: Vec<CompactString>,
    /// What remains if a program drops digits or characters, or adds parts of a date. Two references can share one of these
    /// without either being a spelling of the other.
    lossy: Vec<CompactString>,
    date: Option<DateReading>,
}

impl Readings {
    fn new(reference: &str) -> Self {
        let text = normalize_text(reference);
        let mut readings = Self { date: DateReading::parse(&text), ..Self::default() };
        for number in parse_number(&text) {
            readings.exact.push(number.format_reading());
            readings.lossy.extend(number.list_roundings().iter().map(Number::format_reading));
        }
        if let Some(date) = &readings.date {
            readings.exact.push(date.format_reading());
            readings.lossy.extend(date.list_partial_readings());
        }
        if let Some(date) = DateReading::from_serial_number(&text) {
            readings.lossy.extend(date.list_partial_readings().into_iter().chain([date.format_reading()]));
        }
        readings
            .exact
            .extend(VALUE_NAMES.iter().find(|names| names.contains(&&*text)).map(|names| names[0].into()));
        if !reference.is_ascii() {
            readings.add_encoding_readings(reference);
        }
        readings.exact.push(text);
        readings
    }

    /// A program can read UTF-8 as Windows-1252, or save the characters that its encoding lacks as `?` or without accents.
    fn add_encoding_readings(&mut self, reference: &str) {
        let (bytes, _, has_other_characters) = encoding_rs::WINDOWS_1252.encode(reference);
        self.exact.extend(str::from_utf8(&bytes).ok().filter(|_| !has_other_characters).map(normalize_text));
        let is_windows_1252 = |character: char| !encoding_rs::WINDOWS_1252.encode(&character.to_string()).2;
        for is_kept in [(|character| character.is_ascii()) as fn(char) -> bool, is_windows_1252] {
            let masked = reference.chars().map(|character| if is_kept(character) { character } else { '?' });
            self.lossy.push(normalize_text(&String::from_iter(masked)));
        }
        let decomposed = DecomposingNormalizerBorrowed::new_nfd().normalize(reference);
        self.lossy
            .push(normalize_text(&decomposed.replace(|mark| ('\u{300}'..='\u{36f}').contains(&mark), "")));
    }
}

/// Finds the values that were inserted under a reference similar to a given one. Only those of one `group` are compared.
pub(crate) struct SpellingIndex<T> {
    entries: Vec<(Option<DateReading>, T)>,
    /// By group, reading, and whether that is exact.
    indexes: FxHashMap<(u32, CompactString, bool), Vec<usize>>,
}

impl<T> SpellingIndex<T> {
    pub fn new() -> Self {
        Self { entries: Vec::new(), indexes: FxHashMap::default() }
    }

    pub fn insert(&mut self, group: u32, reference: &str, value: T) {
        let Readings { exact, lossy, date } = Readings::new(reference);
        for (readings, is_exact) in [(exact, true), (lossy, false)] {
            for reading in readings {
                self.indexes.entry((group, reading, is_exact)).or_default().push(self.entries.len());
            }
        }
        self.entries.push((date, value));
    }

    pub fn list_similar(&self, group: u32, reference: &str) -> impl Iterator<Item = &T> {
        let Readings { exact, lossy, date } =
            if self.entries.is_empty() { Readings::default() } else { Readings::new(reference) };
        let lossy_keys = Vec::from_iter(exact.iter().map(|reading| (group, reading.clone(), false)));
        let exact_keys = exact.into_iter().chain(lossy).map(move |reading| (group, reading, true));
        let entries = exact_keys.chain(lossy_keys).filter_map(|key| self.indexes.get(&key)).flatten();
        entries.map(|&index| &self.entries[index]).filter_map(move |(other_date, value)| {
            let dates = date.as_ref().zip(other_date.as_ref());
            dates.is_none_or(|(date, other)| !date.is_permutation_of(other)).then_some(value)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn are_similar(first: &str, second: &str) -> bool {
        let mut index = SpellingIndex::new();
        index.insert(1, first, ());
        assert_eq!(index.list_similar(2, second).count(), 0);
        index.list_similar(1, second).next().is_some()
    }

    #[test]
    fn finds_each_form_in_which_a_reference_is_saved_again() {
        for (original, saved_forms) in [
            ("4", &["4.0", "4,00", "004", "+4", "$4.00", "4,00 €", "'4", "=\"4\"", "4.", "400%"][..]),
            ("00417", &["417", "417.0"]),
            ("1234567", &["1,234,567", "1.234.567,00", "1 234 567", "1234567.0"]),
            ("1234", &["1,234", "1.234"]),
            ("1.10", &["1.1", "1,1", "01. Okt", "01.10.2027"]),
            ("1.123456789612", &["1.12345679"]),
            ("12E3", &["12000"]),
            ("0.00001", &["1e-05"]),
            ("(5)", &["-5", "5-"]),
            ("1234567890123456789", &["1234567890123450000", "1234567890123460000", "1234567890123456768"]),
            (
                "1-2",
                &["2-Jan", "Feb-01", "1/2/2027", "01/02/27", "2027-02-01", "2027-01-02 00:00:00", "46389"],
            ),
            ("MAR1", &["1-Mar", "Mar-01", "01. Mrz", "3/1/2027"]),
            ("SEPT2", &["2-Sep", "September 2, 2027"]),
            ("2024-03", &["Mar-24", "2024-03-01", "3/1/2024"]),
            ("2030-01-31", &["1/31/2030", "31.01.30", "2030-01-31T00:00:00", "1/31/2030 12:00 AM", "47514"]),
            ("2030-01-31 18:00:07", &["1/31/2030 18:00", "1/31/2030 6:00:07 PM"]),
            ("1:30", &["01:30:00", "1:30 AM"]),
            ("true", &["TRUE", "WAHR"]),
            ("NULL", &["nan"]),
            ("a b", &["a\tb\0"]),
            ("café", &["cafÃ©", "caf?", "cafe", "CAFE\u{301}"]),
            ("é箱", &["é?", "??"]),
            ("a b-c's", &["A\u{a0} b–c’s."]),
        ] {
            for saved in saved_forms {
                assert!(are_similar(original, saved) && are_similar(saved, original), "{original} {saved}");
            }
        }
    }

    #[test]
    fn references_of_a_series_are_not_similar() {
        for series in [
            &["0", "4", "40", "-4", "0.4", "a4", "a04", "45000", "45365"][..],
            &["1234567890123456781", "1234567890123456782"],
            &["1-2", "2-1", "1-3", "1-2-3", "1-2-4", "3-2-1"],
            &["1.2", "2.1", "1.3"],
            &[
                "2027-01-10",
                "2027-10-01",
                "2027-01-11",
                "2028-01-10",
                "2027-01-10 18:00:01",
                "2027-01-10 18:00:02",
            ],
            &["market1", "mar1", "may1"],
            &["Äpfel", "Öpfel", "箱", "本"],
        ] {
            for (first, second) in
                series.iter().flat_map(|first| series.iter().map(move |second| (first, second)))
            {
                assert_eq!(are_similar(first, second), first == second, "{first} {second}");
            }
        }
    }

    #[test]
    fn expression_is_a_source_only_of_the_values_that_it_can_have() {
        for (reference, values, other_references) in [
            ("1 1/2", &["1.5", "1,5"][..], &["1 1/4", "2", "a"][..]),
            ("12:30", &["0.520833333"], &["12:45"]),
            ("2030-01-31 6:00 PM", &["47514.75"], &["2030-02-01"]),
            ("+1-555-100", &["-654"], &["+1-555-101", "a"]),
            ("=A1", &["7", "member_id"], &["=A2"]),
            ("1.5", &[], &["2.5"]),
            ("box-1", &[], &["1.5"]),
        ] {
            let is_value = |value: &&str| {
                Expression::list_sources(value).any(|source| Some(source) == Expression::parse(reference))
            };
            assert!(values.iter().all(is_value) && !other_references.iter().any(is_value), "{reference}");
        }
    }

    #[test]
    fn normalizes_ascii_and_other_references_alike() {
        for (reference, expected) in
            [("Ab-1.", "ab-1"), ("Ａｂ-1.", "ab-1"), ("A\u{a0} b", "a b"), ("E\u{301}", "é")]
        {
            assert_eq!(normalize_reference(reference), expected);
        }
    }
}
