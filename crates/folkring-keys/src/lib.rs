//! What the certifier reads of a batch of candidates, and what follows from its decisions.
//!
//! ```text
//!                 extract_keys           the certifier              append_transactions
//! candidates ----------------> keys ----------------> outcomes ---+--------------------> transactions
//!              on a log server          on the leader             +--------------------> verdicts
//!                                                                    resolve_verdicts
//! ```
//!
//! Outcomes state only what the candidates do not: each decision other than a commit, and each offer that was written after its
//! validation. A log server and a proxy repeat the operations on those states. A leader that has the candidates skips the keys,
//! and builds the same transactions with [`Resolution`]. See `journal/thin-leader.md`.

mod candidate;
mod extraction;
mod keys;
mod offer_codec;
mod outcomes;
mod resolution;
mod values;

pub use self::candidate::{
    IdKey, KeyHeader, KeyKind, PartialTerms, ResolvedOffer, Update, select_offer_time, take_candidate,
};
pub use self::extraction::extract_keys;
pub use self::keys::{KeyReader, KeyedCandidate, ShortCandidate};
pub use self::outcomes::{Decision, Exception, OutcomeWriter};
pub use self::resolution::{
    Patch, Resolution, Verdict, append_transactions, resolve_verdicts, resolve_verdicts_at,
};
