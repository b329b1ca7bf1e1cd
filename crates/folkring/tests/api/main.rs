//! Black-box tests of the client API against clusters of real processes.

mod access;
mod books;
mod connections;
mod console;
mod feed;
mod gateways;
mod goods_filter;
mod grpc;
mod keyed_offers;
mod large_offers;
mod limits;
mod listings;
mod members;
mod operations;
mod reads;
mod revocation;
mod slow_link;
mod support;
mod timing;
mod writes;
