//! The native module of the Python package. Retries, batching, failover and the replica stay in Rust.
//! Requests and responses cross the boundary in the API's JSON mapping.

mod arrays;
mod book;
mod call;
mod connection;
mod cycle;
mod feed;
mod finder;
mod fork;
mod notifier;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        book::{BookOffer, Replica},
        call::Call,
        connection::Connection,
        cycle::compute_fills,
        feed::{ChangeFeed, MemberFeed},
        finder::Finder,
        notifier::stop_callbacks,
    };

    #[pyo3::pyfunction]
    fn generate_request_id() -> String {
        folkring_client::generate_request_id()
    }
}
