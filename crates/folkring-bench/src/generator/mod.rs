//! The open-loop load generator.
//!
//! A [`Worker`] generates an equal share of the load from its own replica. It performs no I/O and never
//! sleeps, so the same code runs on a thread in real time and against the serial reference in virtual time.
//! Its driver calls [`Worker::apply_batch`] for the snapshot and the feed, and [`Worker::send_requests`] and
//! [`Worker::handle_responses`] once per send interval: first after [`Worker::start_loading`], then after
//! [`Worker::start_workload`], each time until [`Worker::is_idle`].

mod bloom_filter;
mod bulk;
mod clients;
mod context;
mod deferred;
mod dispatcher;
mod distributor;
mod efficiency;
mod fleets;
mod handoff;
mod loader;
mod loops;
mod market;
mod progress;
mod proposal_list;
mod recorder;
mod replica;
mod request;
mod request_store;
mod sharded_map;
mod submit_times;
mod timers;
mod traders;
mod worker;

pub(crate) use context::Context;
pub(crate) use distributor::ChangeDistributor;
pub(crate) use efficiency::EfficiencyTracker;
pub(crate) use handoff::Handoff;
pub use progress::OfferFilter;
pub(crate) use replica::ChangeBatch;
pub(crate) use request::ProposalAttributes;
pub(crate) use worker::Worker;
