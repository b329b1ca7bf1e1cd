//! The `folkring-client` crate.
