//! The `folkring-server` crate.
