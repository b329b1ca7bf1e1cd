//! The `folkring-book` crate.
