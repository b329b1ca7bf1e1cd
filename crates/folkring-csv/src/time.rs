//! Dates and times as people write them. A time without an offset is UTC; a date alone is its midnight.

use jiff::Timestamp;
use jiff::civil::{Date, Time};
use jiff::fmt::strtime::BrokenDownTime;
use jiff::tz::Offset;

use crate::DateOrder;

const DAY_FIRST_FORMATS: [&str; 3] = ["%d/%m/%Y", "%d-%m-%Y", "%d.%m.%Y"];
/// No locale uses the last one, so only a stated order selects it.
const MONTH_FIRST_FORMATS: [&str; 3] = ["%m/%d/%Y", "%m-%d-%Y", "%m.%d.%Y"];
const UNAMBIGUOUS_FORMATS: [&str; 12] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%Y%m%d",
    "%d %b %Y",
    "%d %B %Y",
    "%d-%b-%Y",
    "%b %d, %Y",
    "%B %d, %Y",
    "%b %d %Y",
    "%B %d %Y",
    "%a, %d %b %Y",
];
const TIME_FORMATS: [&str; 4] = ["%I:%M:%S %p", "%I:%M %p", "%H:%M:%S%.f", "%H:%M"];
pub(crate) const AMBIGUOUS_DATE: &str =
    "is ambiguous: the day or the month may come first; write it as YYYY-MM-DD";

/// Parses a date with an optional time and offset into Unix milliseconds.
///
/// The error completes the sentence "the value ...".
pub fn parse_time(text: &str) -> Result<u64, &'static str> {
    parse_ordered_time(text, None)
}

/// Every format of `order` is tried, so a text that fits two (`01/02/2030`) is detected as ambiguous.
pub(crate) fn parse_ordered_time(text: &str, order: Option<DateOrder>) -> Result<u64, &'static str> {
    const NOT_A_TIME: &str =
        "is not a date after 1970-01-01 and before 9999-12-31; write 2030-01-31 or 2030-01-31T18:00:00Z";
    if text.len() < "20300131".len() {
        return Err(NOT_A_TIME);
    }
    let ordered_formats: [&[&str]; 2] = match order {
        None => [&DAY_FIRST_FORMATS, &MONTH_FIRST_FORMATS[..2]],
        Some(DateOrder::DayFirst) => [&DAY_FIRST_FORMATS, &[]],
        Some(DateOrder::MonthFirst) => [&MONTH_FIRST_FORMATS, &[]],
    };
    let mut readings =
        UNAMBIGUOUS_FORMATS.iter().chain(ordered_formats.into_iter().flatten()).filter_map(|format| {
            let (fields, length) = BrokenDownTime::parse_prefix(format, text).ok()?;
            add_time_of_day(fields.to_date().ok()?, &text[length..])
        });
    let first = readings.next().ok_or_else(|| match order.is_some() && parse_time(text).is_ok() {
        true => "does not have the order of day and month that --date-order states",
        false => NOT_A_TIME,
    })?;
    let starts_with_year = text.bytes().take(4).all(|byte| byte.is_ascii_digit());
    if !starts_with_year && readings.any(|other| other != first) {
        return Err(AMBIGUOUS_DATE);
    }
    Ok(first)
}

fn add_time_of_day(date: Date, suffix: &str) -> Option<u64> {
    let (time, zone) = if suffix.is_empty() {
        (Time::midnight(), "")
    } else {
        let text = suffix.strip_prefix(['T', 't', ' ', ','])?.trim_start();
        let (fields, length) =
            TIME_FORMATS.iter().find_map(|format| BrokenDownTime::parse_prefix(format, text).ok())?;
        (fields.to_time().ok()?, text[length..].trim_start())
    };
    let offset = match zone {
        "" | "Z" | "z" | "UTC" | "GMT" => Offset::UTC,
        _ => ["%:z", "%z", "%:::z"]
            .iter()
            .find_map(|format| BrokenDownTime::parse(format, zone).ok()?.offset())?,
    };
    let unix_ms = offset.to_timestamp(date.to_datetime(time)).ok()?.as_millisecond();
    // The API rejects time 0, which would stop an import halfway.
    (unix_ms > 0).then_some(unix_ms as u64)
}

/// Formats Unix milliseconds as RFC 3339. A time beyond the year 9999 is written as the latest one possible.
pub fn format_time(unix_ms: u64) -> String {
    let timestamp = i64::try_from(unix_ms).ok().and_then(|value| Timestamp::from_millisecond(value).ok());
    timestamp.unwrap_or(Timestamp::MAX).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_usual_spellings() {
        for text in [
            "2030-01-31",
            "2030/1/31",
            "20300131",
            "31.01.2030",
            "31/01/2030",
            "1/31/2030",
            "31-Jan-2030",
            "January 31, 2030",
        ] {
            assert_eq!(parse_time(text).map(format_time).as_deref(), Ok("2030-01-31T00:00:00Z"), "{text}");
        }
        for text in [
            "2030-01-31T18:30:00Z",
            "2030-01-31 18:30",
            "1/31/2030 6:30 PM",
            "2030-01-31T20:30:00.000+02:00",
            "2030-01-31 13:30:00-05",
            "Thu, 31 Jan 2030 18:30:00 GMT",
        ] {
            assert_eq!(parse_time(text).map(format_time).as_deref(), Ok("2030-01-31T18:30:00Z"), "{text}");
        }
    }

    #[test]
    fn rejects_ambiguous_and_invalid_dates() {
        assert!(parse_time("01/02/2030").unwrap_err().contains("ambiguous"));
        assert_eq!(parse_time("02/02/2030"), parse_time("2030-02-02"));
        for text in [
            "31/01/30",
            "2030-02-30",
            "47514",
            "tomorrow",
            "2030-01-31 18:30 CET",
            "1896048000",
            "1970-01-01",
        ] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
