//! Decodes the log for a consumer that keeps only a few fields of each change.
//!
//! No [`super::Transaction`] is built. Each kind has its own inlined path, from which the compiler removes the varints that the
//! kind lacks and the values that the visitor ignores.

use folkring_book::Revision;

use super::decoding::{decode_terms, take_change};
use super::tag::{CANCEL, CLOSE_OFFERS, EDIT, KIND_MASK, LOOP, OWNER_FILL, POST};
use super::{Change, LoggedRequest, LoggedTerms, TransactionReader};

/// Its methods should be `#[inline(always)]`.
pub trait ChangeVisitor<'a> {
    /// Precedes the transaction's changes.
    fn visit_request(&mut self, request: &LoggedRequest, is_loop: bool);

    /// `encoded_terms` is the concatenation of the identity and the wants.
    fn visit_post(
        &mut self,
        revision: Revision,
        change: &Change,
        terms: &LoggedTerms<'a>,
        encoded_terms: &'a [u8],
    );

    fn visit_edit(
        &mut self,
        revision: Revision,
        change: &Change,
        terms: &LoggedTerms<'a>,
        encoded_terms: &'a [u8],
    );

    /// A fill, a cancel or an expiry.
    fn visit_progress(&mut self, revision: Revision, change: &Change);
}

impl<'a> TransactionReader<'a> {
    /// Returns the revision of the next transaction, and whether it is one that needs a request but has none. A projection for
    /// gateways omits those.
    #[inline(always)]
    pub fn visit_changes(&mut self, visitor: &mut impl ChangeVisitor<'a>) -> Option<(Revision, bool)> {
        let mut prefix = self.take_prefix()?;
        let (revision, kind, request) =
            (prefix.record.revision, prefix.tag & KIND_MASK, prefix.take_request());
        request.inspect(|request| visitor.visit_request(request, kind == LOOP));
        let (fields, rest_length) = (&mut prefix.fields, self.rest().len());
        match kind {
            POST => {
                let change = take_change(fields, POST, revision, prefix.slot_words[0]);
                let (terms, encoded_terms) = decode_terms(&fields[..fields.len() - rest_length]);
                visitor.visit_post(revision, &change, &terms, encoded_terms);
            }
            EDIT => {
                let change = take_change(fields, EDIT, revision, prefix.slot_words[0]);
                let (terms, encoded_terms) = decode_terms(&fields[..fields.len() - rest_length]);
                visitor.visit_edit(revision, &change, &terms, encoded_terms);
            }
            LOOP | OWNER_FILL => {
                for &word in prefix.slot_words {
                    visitor.visit_progress(revision, &take_change(fields, LOOP, revision, word));
                }
            }
            _ => {
                for &word in prefix.slot_words {
                    visitor.visit_progress(revision, &take_change(fields, CANCEL, revision, word));
                }
            }
        }
        Some((revision, request.is_none() && kind != CLOSE_OFFERS))
    }
}
