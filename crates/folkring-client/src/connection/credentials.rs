//! Credentials in files that an operator replaces while the client runs.
//!
//! A file is read each time that its content is needed: the token for each call, and the authorities for each TLS
//! handshake. That costs microseconds, and unlike a timer or a notification it cannot be late. While a file is
//! missing or unusable, as it may be during its replacement, its last usable content applies.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use folkring_api::v1::Reason;
use tonic::metadata::AsciiMetadataValue;

use crate::{Error, Result};

/// Where a token or the certificates of the trusted authorities come from.
#[derive(Clone)]
pub enum CredentialSource {
    Text(String),
    /// A running client follows changes of the file.
    File(PathBuf),
}

impl From<String> for CredentialSource {
    fn from(text: String) -> Self {
        Self::Text(text)
    }
}

type Parser<T> = fn(&str) -> Result<T, String>;

#[derive(Debug)]
pub(super) struct Credential<T> {
    path: Option<PathBuf>,
    parse_text: Parser<T>,
    last_value: Mutex<T>,
}

fn read_file<T>(path: &Path, parse_text: Parser<T>) -> Result<T, String> {
    let text = std::fs::read_to_string(path).map_err(|error| error.to_string());
    text.and_then(|text| parse_text(&text))
        .map_err(|cause| format!("cannot read {}: {cause}", path.display()))
}

impl<T: Clone> Credential<T> {
    pub fn open(source: &CredentialSource, parse_text: Parser<T>) -> Result<Arc<Self>> {
        let (path, value) = match source {
            CredentialSource::Text(text) => (None, parse_text(text)),
            // The process may change its working directory later.
            CredentialSource::File(path) => (std::path::absolute(path).ok(), read_file(path, parse_text)),
        };
        let value = value.map_err(|message| Error::new(Reason::InvalidArgument, message))?;
        Ok(Arc::new(Self { path, parse_text, last_value: Mutex::new(value) }))
    }

    /// A credential that always has `value`.
    pub fn from_value(value: T, parse_text: Parser<T>) -> Arc<Self> {
        Arc::new(Self { path: None, parse_text, last_value: Mutex::new(value) })
    }

    pub fn read_value(&self) -> T {
        let new_value = self.path.as_ref().and_then(|path| read_file(path, self.parse_text).ok());
        let mut last_value = self.last_value.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(value) = new_value {
            *last_value = value;
        }
        last_value.clone()
    }
}

/// Returns the value of the `authorization` header.
pub(super) fn parse_token(text: &str) -> Result<AsciiMetadataValue, String> {
    let token = text.trim();
    let header = AsciiMetadataValue::try_from(format!("Bearer {token}")).ok().filter(|_| !token.is_empty());
    let mut header = header.ok_or("token must be one line of printable ASCII")?;
    header.set_sensitive(true);
    Ok(header)
}

/// Reads the subject from a result of [`parse_token`], without verifying the token.
pub(crate) fn decode_subject(header: &AsciiMetadataValue) -> Option<Arc<str>> {
    const SIGNATURE_BYTES: usize = 64;
    let payload =
        BASE64_URL_SAFE_NO_PAD.decode(header.as_bytes().strip_prefix(b"Bearer v4.public.")?).ok()?;
    let (claims, _) = payload.split_last_chunk::<SIGNATURE_BYTES>()?;
    Some(serde_json::from_slice::<serde_json::Value>(claims).ok()?["subject"].as_str()?.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_a_replaced_file_and_ignores_an_unusable_one() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("token");
        let source = CredentialSource::File(path.clone());
        assert!(Credential::open(&source, parse_token).unwrap_err().message.contains("/token: No such file"));
        std::fs::write(&path, "first\n").unwrap();
        let token = Credential::open(&source, parse_token).unwrap();
        for (text, expected) in [("", "first"), ("second", "second"), ("two\nlines", "second")] {
            std::fs::write(&path, text).unwrap();
            assert_eq!(token.read_value(), format!("Bearer {expected}"));
        }
        std::fs::remove_file(&path).unwrap();
        assert_eq!(token.read_value(), "Bearer second");
    }
}
