//! The `folkring-checker` crate.
