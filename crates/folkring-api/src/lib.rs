//! The public API: the `folkring.v1` schema and its conversions to and from the types of `folkring-book`.

pub mod columns;
mod events;
mod records;
mod requests;
mod results;
pub mod stream_codec;
mod timestamp;

pub use events::{ChangeEvent, convert_event_to_json};
pub use requests::{decode_write, encode_write};
pub use results::{classify_result, encode_compact_result};
pub use timestamp::Timestamp;

/// Messages, gRPC stubs and JSON mappings generated from `proto/folkring/v1/clearing_house.proto`.
#[allow(clippy::all)]
pub mod v1 {
    include!(concat!(env!("OUT_DIR"), "/folkring.v1.rs"));
    include!(concat!(env!("OUT_DIR"), "/folkring.v1.serde.rs"));
}

/// The schema as an encoded `FileDescriptorSet`, comments included.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// The most writes in one `WriteBatch`.
pub const MAX_BATCH_WRITE_COUNT: usize = 4096;
/// The largest gRPC message that a gateway accepts.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// The largest gRPC message that a client must accept.
pub const MAX_RESPONSE_BYTES: usize = 256 << 20;
/// The most entries in one page, and the most ids in one `GetOffersRequest`.
pub const MAX_PAGE_SIZE: usize = 10_000;
/// The most `goods` in the filter of a feed or snapshot.
pub const MAX_FILTER_GOOD_COUNT: usize = 4096;
/// The slot ranges of one snapshot that a client downloads at a time. A gateway paces each range accordingly.
pub const CONCURRENT_SNAPSHOT_PART_COUNT: usize = 4;
/// The metadata key under which a failed gRPC call names its `Reason`.
pub const REASON_METADATA_KEY: &str = "folkring-reason";

/// Returns the reason that a gateway attached to `status`, or `None` if the status came from the transport.
pub fn get_status_reason(status: &tonic::Status) -> Option<v1::Reason> {
    v1::Reason::from_str_name(status.metadata().get(REASON_METADATA_KEY)?.to_str().ok()?)
}

/// Returns why a message's JSON did not decode. The generated code's text for a bad integer names only its own types.
pub fn describe_json_error(error: &serde_json::Error) -> String {
    let cause = error.to_string();
    let is_integer_error =
        ["data did not match", "invalid digit", "number too large", "cannot parse integer"]
            .iter()
            .any(|prefix| cause.starts_with(prefix));
    if is_integer_error { "expected an unsigned integer within the field's range".to_owned() } else { cause }
}

/// A message that is valid protobuf but has no meaning in the book's types. The text names the field and value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ConversionError(pub String);

/// Reads the machine id from the first DNS name of a machine's certificate.
pub fn parse_machine_name(name: &str) -> Option<u32> {
    name.strip_prefix("machine-")?.strip_suffix(".folkring.internal")?.parse().ok()
}
