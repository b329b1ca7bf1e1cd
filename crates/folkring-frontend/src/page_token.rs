//! A page token holds the whole state of a scan, so any gateway can continue it.
//!
//! It grants nothing: every page is authorized again, and the token must match the request. The checksum only turns
//! a damaged token into an error rather than a wrong page.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use folkring_book::Revision;
use folkring_wire::query::{Scan, ScanCursor, ScanTable};
use serde::{Deserialize, Serialize};

use crate::error::{ApiError, ApiResult};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PageToken {
    pub table: ScanTable,
    pub revision: Revision,
    pub cursor: ScanCursor,
}

impl PageToken {
    pub fn encode(&self) -> String {
        let mut bytes = postcard::to_stdvec(self).expect("writing to a Vec cannot fail");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    /// `scan` is the first page of the listing that the token must continue.
    pub fn decode(text: &str, scan: &Scan) -> ApiResult<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
        bytes
            .split_last_chunk()
            .filter(|(content, checksum)| crc32fast::hash(content) == u32::from_le_bytes(**checksum))
            .and_then(|(content, _)| postcard::from_bytes::<Self>(content).ok())
            .filter(|token| {
                // The first page selects the horizon of a listing of all fills.
                let are_fills =
                    matches!((token.table, scan.table), (ScanTable::Fills { .. }, ScanTable::Fills { .. }));
                (are_fills || token.table == scan.table)
                    && (scan.cursor.slot..scan.end_slot).contains(&token.cursor.slot)
            })
            .ok_or_else(|| {
                ApiError::invalid_argument(format!(
                    "page_token \"{text:.80}\" was not issued for this listing"
                ))
            })
    }
}
