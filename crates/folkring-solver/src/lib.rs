//! The `folkring-solver` crate.
