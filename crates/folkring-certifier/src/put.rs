//! Certifies a put. The proxy has found the key's offer, so the leader needs only a fingerprint of the key.
//!
//! A key's record changes when a put creates or adopts an offer, which the window of ids records, and when that offer closes,
//! which the window of offers shows. After either, the put is validated again. After a fill or an edit it is applied to the
//! newest state instead, so that it does not lose on a busy offer.
//!
//! The record of a closed offer changes only when a put replaces that offer or a late cancel names it. A cancel brings no key, so
//! all of those use the fingerprint [`folkring_keys::IdKey::for_closed_offer`].

use folkring_book::{Revision, StateOperation};
use folkring_keys::{Decision, KeyKind, ResolvedOffer};

use crate::Certifier;

impl Certifier {
    /// Repeats the proxy's comparison of a put's terms with those of `offer`, which has been overwritten.
    #[cold]
    pub(crate) fn compare_newest_terms(
        &mut self,
        kind: &KeyKind,
        offer: &mut ResolvedOffer,
        validated_terms_version: Revision,
    ) -> Result<(), Decision> {
        let (&KeyKind::Put { terms, has_other_identity, has_other_wants, .. }, StateOperation::Put(put)) =
            (kind, &mut offer.candidate.operation)
        else {
            unreachable!("{kind:?} is a put on an existing offer");
        };
        let state = &offer.candidate.state;
        // The edit may have been an adoption under another key.
        if !state.is_open() || put.is_adoption && state.terms_version != validated_terms_version {
            return Err(Decision::Revalidate);
        }
        let (newer_terms, _) = self.edits.find_terms(state.terms_version, validated_terms_version)?;
        put.has_other_body = newer_terms.identity.map_or(has_other_identity, |newer| newer != terms.identity)
            || newer_terms.wants.map_or(has_other_wants, |newer| newer != terms.wants);
        self.findings.has_other_body = put.has_other_body;
        Ok(())
    }
}
