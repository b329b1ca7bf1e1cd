//! Durations as values of options.

use std::time::Duration;

use anyhow::{Result, ensure};
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp};

/// Parses `30s`, `1h 30m` or `90d`. Months and years count from now.
pub fn parse_duration(text: &str) -> Result<Duration> {
    let span: Span = text.parse()?;
    ensure!(span.is_positive(), "the duration must be positive");
    Ok(span.to_duration(&Timestamp::now().to_zoned(TimeZone::UTC))?.unsigned_abs())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requires_a_unit_and_a_positive_value() {
        for (text, expected_s) in [("30s", 30), ("5m", 300), ("1h 30m", 5_400), ("90d", 90 * 86_400)] {
            assert_eq!(parse_duration(text).unwrap(), Duration::from_secs(expected_s));
        }
        for text in ["", "30", "0s", "-1h", "19000y"] {
            assert!(parse_duration(text).is_err(), "{text}");
        }
    }
}
