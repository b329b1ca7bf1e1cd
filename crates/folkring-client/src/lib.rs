//! The Rust client: batched writes with safe retries, failover, reads, the feed and a replica of the book.
//!
//! [`Client`] does the I/O. The decisions are in [`folkring_client_core`], which does none, so that the
//! simulator drives the same code.

#[cfg(doctest)]
#[doc = include_str!("../../../docs/clients.md")]
struct ManualExamples;

mod book_follower;
mod client;
mod conduct;
mod connection;
mod controls;
mod encoded_write;
mod error;
mod feed;
mod follower;
mod freshness;
mod live_book;
mod member_events;
mod pool;
mod reads;
pub mod recording;
pub mod replica;
mod request_id;
mod snapshot;
mod write_stream;
mod writer;

pub use book_follower::BookUpdate;
pub use client::{Client, ClientOptions, ClientStatistics, EndpointSource, ResultHandler, WriteObserver};
pub use conduct::FleetConduct;
pub use connection::{Connector, CredentialSource, Stub};
pub use error::{Error, Result};
pub use feed::Feed;
pub use folkring_api::v1;
pub use folkring_api::v1::tagged_write::Operation;
pub use folkring_client_core::writes::Route;
pub use folkring_client_core::{cursor, retry};
pub use follower::{Follower, ReceiptFollower};
pub use freshness::{BookFreshness, LocalTime};
pub use live_book::LiveBook;
pub use member_events::MemberEvents;
pub use request_id::generate_request_id;
