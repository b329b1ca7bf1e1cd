//! The `folkring-api` crate.
