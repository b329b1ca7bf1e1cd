//! Tests that the formats and rules of each cluster version do not change, so that a build can run beside the previous release.
//!
//! `golden/version-N` describes cluster version `N`:
//!
//! | File | Covers |
//! |---|---|
//! | `schema.txt` | The fields and variants of every type that serde encodes |
//! | `inline.txt`, `wide.txt` | The hand-written encodings, results, state hashes and files of a simulated cluster that executes fixed requests |
//! | `batches.txt`, `certification.txt` | Recorded batches with conflicts, and the keys, outcomes and transactions that follow from them |
//! | `frozen` | Exists once a release has that version. `scripts/update-formats` then leaves the directory unchanged. |
#![cfg(test)]

mod certification;
mod golden;
mod payloads;
mod schema;
mod script;
