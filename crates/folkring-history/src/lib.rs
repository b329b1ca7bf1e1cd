//! The facts that a shard keeps after they have left the book: request results, closed offers, fills and receipts.
//!
//! They cannot be recomputed, and they grow for as long as the cluster runs. `encoding` turns them into rows of small
//! integers under the `keys` by which they are read. The `ledger` keeps a hash of them, which replicas compare, and
//! which a `pass` over the files must reproduce. A `reader` finds them on the local disk or in the archive.

pub mod anchor;
pub mod catalog;
pub mod closed_keys;
pub mod decoding;
pub mod deleted_ids;
pub mod encoding;
pub mod keys;
pub mod ledger;
pub mod listing;
pub mod reader;
pub mod recent;
pub mod retention;
pub mod upgrade;
