//! The bytes of a batch of verdicts. Nine in ten commit at the next revision without a patch, and take one byte.

use bytes::Bytes;
use folkring_book::Revision;

use super::{Patch, Verdict};
use crate::codec::{append_value, decode_values};

/// Builds the `verdicts` of a `VerdictBatch`: one `Option<Verdict>` each, where `None` is the usual verdict.
#[derive(Default)]
pub struct VerdictWriter {
    bytes: Vec<u8>,
    /// Of the last `Committed` verdict.
    last_revision: Revision,
}

impl VerdictWriter {
    #[inline]
    pub fn append_verdict(&mut self, verdict: &Verdict) {
        match verdict {
            Verdict::Committed { revision, patch: Patch::None } if *revision == self.last_revision.next() => {
                append_value(&mut self.bytes, &None::<()>);
            }
            _ => append_value(&mut self.bytes, &Some(verdict)),
        }
        if let Verdict::Committed { revision, .. } = verdict {
            self.last_revision = *revision;
        }
    }

    pub fn into_bytes(self) -> Bytes {
        self.bytes.into()
    }
}

pub fn decode_verdicts(bytes: &[u8]) -> impl Iterator<Item = Verdict<'_>> {
    let mut last_revision = Revision::default();
    decode_values(bytes).map(move |verdict: Option<Verdict>| {
        let verdict =
            verdict.unwrap_or(Verdict::Committed { revision: last_revision.next(), patch: Patch::None });
        if let Verdict::Committed { revision, .. } = verdict {
            last_revision = revision;
        }
        verdict
    })
}
