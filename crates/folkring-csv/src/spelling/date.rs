//! The values of a reference that a spreadsheet reads as a date or a time.
//!
//! The order of day, month and year depends on the locale, so a reading has these numbers in no order.

use folkring_book::CompactString;
use jiff::ToSpan;

/// In English, German, French and Spanish. Three or more leading letters of a name suffice.
const MONTH_NAMES: [&str; 12] = [
    "january januar janvier enero",
    "february februar février febrero",
    "march märz mrz mars marzo",
    "april avril abril",
    "may mai mayo",
    "june juni juin junio",
    "july juli juillet julio",
    "august août agosto",
    "september septembre septiembre",
    "october oktober octobre octubre",
    "november novembre noviembre",
    "december dezember décembre diciembre",
];
/// The days from 1954 to 2119, as a spreadsheet numbers them.
const SERIAL_NUMBERS: std::ops::Range<i32> = 20_000..80_000;

pub(super) struct DateReading {
    /// Day, month and the last two digits of the year, as far as they are present and in the order of the text.
    numbers: Vec<u32>,
    /// Set if the text has the form of a complete date, which a spreadsheet may have completed.
    year_index: Option<usize>,
    /// The text between the numbers.
    separators: String,
    seconds_of_day: u32,
}

impl DateReading {
    /// `text` is in lower case.
    pub fn parse(text: &str) -> Option<Self> {
        let (date, seconds_of_day) = split_time(text)?;
        let is_separator = |character| matches!(character, ' ' | '-' | '/' | '.' | ',');
        let words = date.split(is_separator).flat_map(|word| {
            let starts_with_digit = word.starts_with(char::is_numeric);
            let (first, rest) = word.split_at(
                word.find(|character: char| character.is_numeric() != starts_with_digit)
                    .unwrap_or(word.len()),
            );
            [first, rest]
        });
        let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
        let is_time_only = words.is_empty() && text.contains(':');
        if !matches!(words.len(), 2 | 3) && !is_time_only {
            return None;
        }
        let numbers = words.iter().map(|word| parse_date_part(word)).collect::<Option<Vec<_>>>()?;
        let has_digits = |index: usize, lengths: &[usize]| {
            lengths.contains(&words[index].len()) && words[index].starts_with(char::is_numeric)
        };
        let year_index = [(0, &[4][..]), (2, &[2, 4])]
            .into_iter()
            .find_map(|(index, lengths)| (words.len() == 3 && has_digits(index, lengths)).then_some(index));
        Some(Self { numbers, year_index, separators: date.replace(char::is_numeric, ""), seconds_of_day })
    }

    pub fn from_serial_number(text: &str) -> Option<Self> {
        let day_count = text.parse().ok().filter(|number| SERIAL_NUMBERS.contains(number))?;
        let date = jiff::civil::date(1899, 12, 30) + i32::days(day_count);
        Self::parse(&date.to_string())
    }

    fn format_parts(mut numbers: Vec<u32>, seconds_of_day: u32) -> CompactString {
        numbers.sort_unstable();
        format!("DATE {numbers:?} {seconds_of_day}").into()
    }

    pub fn format_reading(&self) -> CompactString {
        Self::format_parts(self.numbers.clone(), self.seconds_of_day)
    }

    /// A spreadsheet adds the current year or the first day of the month, and can omit the seconds.
    pub fn list_partial_readings(&self) -> Vec<CompactString> {
        let Some(year_index) = self.year_index else { return Vec::new() };
        let omit_number = |index| {
            let mut numbers = self.numbers.clone();
            numbers.remove(index);
            Self::format_parts(numbers, self.seconds_of_day)
        };
        let added_indexes = (0..3).filter(|&index| index == year_index || self.numbers[index] == 1);
        let without_seconds = Self::format_parts(self.numbers.clone(), self.seconds_of_day / 60 * 60);
        added_indexes.map(omit_number).chain([without_seconds]).collect()
    }

    /// Whether both have one format and other numbers, as `1-2` and `2-1` do. No spreadsheet turns one into the other.
    pub fn is_permutation_of(&self, other: &Self) -> bool {
        let sort_numbers = |reading: &Self| Self::format_parts(reading.numbers.clone(), 0);
        self.separators == other.separators
            && self.numbers != other.numbers
            && sort_numbers(self) == sort_numbers(other)
    }
}

fn parse_date_part(word: &str) -> Option<u32> {
    match word.parse() {
        Ok(number @ 0..100) if word.len() <= 2 => Some(number),
        Ok(year @ 1900..2200) => Some(year % 100),
        _ => {
            let is_named =
                |names: &str| word.len() >= 3 && names.split(' ').any(|name| name.starts_with(word));
            (1..).zip(MONTH_NAMES).find_map(|(month, names)| is_named(names).then_some(month))
        }
    }
}

/// Returns the text before the time of day, and that time in seconds, which is 0 if there is none.
fn split_time(text: &str) -> Option<(&str, u32)> {
    let Some((before, after)) = text.split_once(':') else { return Some((text, 0)) };
    let date = before.trim_end_matches(|character: char| character.is_ascii_digit());
    let mut hour: u32 = before[date.len()..].parse::<u16>().ok()?.into();
    let mut after = after.trim_end_matches('z');
    for (suffix, offset) in [("am", 0), ("pm", 12)] {
        if let Some(rest) = after.strip_suffix(suffix) {
            (after, hour) = (rest.trim_end(), hour % 12 + offset);
        }
    }
    let (minute, second) = after.split_once(':').unwrap_or((after, "0"));
    let [minute, second] = [minute, second].map(|part| part.parse::<u8>().ok().map(u32::from));
    Some((date.trim_end_matches(['t', ' ']), 3600 * hour + 60 * minute? + second?))
}
