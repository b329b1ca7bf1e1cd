//! The parts of the change feed that know nothing of callers or connections.
//!
//! A gateway keeps its newest [frames](frame) in a [ring], from which every subscriber reads the same bytes. A subscriber that
//! needs another [encoding], a [filter](goods_filter) or the events of one [member](member_dispatcher) gets a conversion.

pub mod backlog_cache;
pub mod conversion_cache;
pub mod encoding;
pub mod fan_out;
pub mod frame;
pub mod frame_interval;
pub mod goods_filter;
pub mod grpc_message;
pub mod member_dispatcher;
pub mod ring;
pub mod visibility;

/// A field of a request is invalid. The text names the field and its value.
#[derive(Debug)]
pub struct InvalidArgument(pub String);
