//! The `folkring-protocol` crate.
