//! `google.protobuf.Timestamp` with its RFC 3339 JSON mapping. The cluster keeps times in Unix milliseconds.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use crate::ConversionError;

/// The upper limit is that of `jiff`, and excludes the common placeholder 9999-12-31.
const TIME_RANGE: &str = "after 1970-01-01T00:00Z and before 9999-12-30T22:00Z";

#[derive(Clone, Copy, PartialEq, Eq, Hash, prost::Message)]
pub struct Timestamp {
    #[prost(int64, tag = "1")]
    pub seconds: i64,
    #[prost(int32, tag = "2")]
    pub nanos: i32,
}

impl Timestamp {
    pub fn from_unix_ms(unix_ms: u64) -> Self {
        Self { seconds: (unix_ms / 1000) as i64, nanos: (unix_ms % 1000) as i32 * 1_000_000 }
    }

    /// Truncates to milliseconds. Returns `None` for a time before 1970 or one that RFC 3339 cannot express.
    pub fn to_unix_ms(self) -> Option<u64> {
        u64::try_from(jiff::Timestamp::new(self.seconds, self.nanos).ok()?.as_millisecond()).ok()
    }
}

pub(crate) fn decode_time(field: &str, time: Option<Timestamp>) -> Result<Option<u64>, ConversionError> {
    let Some(time) = time else { return Ok(None) };
    // The column encoding uses 0 for an absent time.
    time.to_unix_ms().filter(|unix_ms| *unix_ms > 0).map(Some).ok_or_else(|| {
        ConversionError(format!("{field} at Unix time {} s is not {TIME_RANGE}", time.seconds))
    })
}

impl Serialize for Timestamp {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&jiff::Timestamp::new(self.seconds, self.nanos).map_err(ser::Error::custom)?)
    }
}

impl<'de> Deserialize<'de> for Timestamp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let time: jiff::Timestamp = text.parse().map_err(|_| {
            de::Error::invalid_value(
                de::Unexpected::Str(&text),
                &format!("an RFC 3339 time such as 2030-01-31T12:00:00Z, {TIME_RANGE}").as_str(),
            )
        })?;
        Ok(Self { seconds: time.as_second(), nanos: time.subsec_nanosecond() })
    }
}
