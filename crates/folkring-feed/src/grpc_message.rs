//! A gRPC message on the wire: a compression flag, a 4-byte length, and the protobuf encoding.

use bytes::Bytes;
use prost::Message;

pub const HEADER_BYTES: usize = 5;

pub fn encode_header(message_length: usize) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[1..]
        .copy_from_slice(&u32::try_from(message_length).expect("a message is below 4 GiB").to_be_bytes());
    header
}

pub fn encode_message(message: &impl Message) -> Bytes {
    let message_length = message.encoded_len();
    let mut framed = Vec::with_capacity(HEADER_BYTES + message_length);
    framed.extend(encode_header(message_length));
    message.encode_raw(&mut framed);
    framed.into()
}
