//! A certifier that receives keys instead of candidates, and reaches the decisions of a serial book.
//!
//! ```text
//! candidates -> keys::encode_keys -> Certifier::certify_batch -> outcomes -> Outcomes::resolve_candidates
//!               on a log server      on the leader               in the log   on log servers and the proxy
//! ```
//!
//! `journal/wide-path-design.md` specifies the path around it. [`serial_book`] and [`trace`] serve the tests and benchmarks.

pub mod candidate;
pub mod certifier;
pub mod keys;
mod offer_codec;
pub mod outcome;
pub mod serial_book;
pub mod trace;
pub mod values;
