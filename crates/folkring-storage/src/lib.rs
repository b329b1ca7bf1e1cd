//! The `folkring-storage` crate.
