//! The `folkring-sim` crate.
