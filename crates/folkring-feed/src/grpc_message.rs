//! A gRPC message on the wire: a compression flag, a 4-byte length, and the protobuf encoding.

use bytes::{Buf, Bytes};
use prost::Message;

pub const HEADER_BYTES: usize = 5;

pub fn encode_header(message_length: usize) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[1..]
        .copy_from_slice(&u32::try_from(message_length).expect("a message is below 4 GiB").to_be_bytes());
    header
}

pub fn append_message(buffer: &mut Vec<u8>, message: &impl Message) {
    let message_length = message.encoded_len();
    buffer.reserve_exact(HEADER_BYTES + message_length);
    buffer.extend(encode_header(message_length));
    message.encode_raw(buffer);
}

pub fn encode_message(message: &impl Message) -> Bytes {
    let mut framed = Vec::new();
    append_message(&mut framed, message);
    framed.into()
}

/// Removes the first of `messages`, which must be from [`append_message`], and returns it without its header.
pub fn take_message(messages: &mut Bytes) -> Bytes {
    messages.advance(1);
    let message_length = messages.get_u32();
    messages.split_to(message_length as usize)
}
