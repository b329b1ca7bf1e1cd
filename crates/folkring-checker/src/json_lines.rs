//! The JSON-lines history format, for clients in other languages.
//!
//! The first line is `{"format_version": 1}` with an optional `header`; each further line is one [`Event`].

use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::Error;
use crate::event::{Event, Header};
use crate::format::validate_version;
use crate::writer::HistoryWriter;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FirstLine {
    format_version: u8,
    #[serde(default)]
    header: Header,
}

/// Returns the same history in the binary format.
pub(crate) fn convert_json_lines(content: &[u8]) -> Result<Vec<u8>, Error> {
    let mut lines =
        (1..).zip(content.split(|&byte| byte == b'\n')).filter(|(_, line)| !line.trim_ascii().is_empty());
    let first: FirstLine =
        parse_line(lines.next().ok_or_else(|| Error::Format("the file is empty".into()))?)?;
    validate_version(first.format_version)?;
    let mut bytes = Vec::new();
    let mut writer = HistoryWriter::new(&mut bytes, &first.header)?;
    for line in lines {
        writer.record_event(&parse_line::<Event>(line)?);
    }
    drop(writer);
    Ok(bytes)
}

fn parse_line<T: DeserializeOwned>((line_number, line): (u64, &[u8])) -> Result<T, Error> {
    serde_json::from_slice(line)
        .map_err(|error| Error::Format(format!("line {line_number} is not a valid history line: {error}")))
}
