//! The `folkring-bench` crate.
