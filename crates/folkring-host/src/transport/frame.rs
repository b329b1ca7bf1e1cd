//! The wire format between nodes.
//!
//! A system call per message costs more than the message, so all messages that a node sends to one peer
//! in one turn of its event loop share a frame:
//!
//! ```text
//! version: u8 | payload_length: u32 LE | crc32(payload): u32 LE | payload: postcard messages, concatenated
//! ```

use postcard::ser_flavors::Flavor;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const FORMAT_VERSION: u8 = 2;
/// The first byte of a hello. It no longer changes, because the hello's cluster versions select the messages.
pub const WIRE_VERSION: u8 = 6;
pub const HEADER_BYTES: usize = 9;
/// The largest encoded message. A sender drops a larger one and reports the link as down.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// A frame accepts no further message beyond this size, which keeps receive buffers small.
const TARGET_PAYLOAD_BYTES: usize = 64 << 10;
pub const MAX_PAYLOAD_BYTES: usize = MAX_MESSAGE_BYTES + TARGET_PAYLOAD_BYTES;
/// An empty buffer with a larger capacity is released.
pub const MAX_RETAINED_BUFFER_BYTES: usize = 1 << 20;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum FrameError {
    #[error("frame has format version {0}, expected {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("length {length} exceeds the limit of {limit} bytes")]
    TooLarge { length: usize, limit: usize },
    #[error("frame checksum is {actual:#010x}, expected {expected:#010x}")]
    ChecksumMismatch { expected: u32, actual: u32 },
    #[error("invalid message encoding: {0}")]
    Encoding(#[from] postcard::Error),
}

/// Encodes messages into frames and holds the bytes until a socket accepts them.
#[derive(Default)]
pub struct FrameWriter {
    buffer: Vec<u8>,
    /// The bytes before this offset have been written to the socket.
    written_offset: usize,
    /// The offset of the frame that still accepts messages. Its header is not filled in yet.
    open_frame_offset: Option<usize>,
}

impl FrameWriter {
    pub fn queued_bytes(&self) -> usize {
        self.buffer.len() - self.written_offset
    }

    /// Appends `message`. After an error the writer holds only the earlier messages.
    pub fn push_message(&mut self, message: &impl Serialize) -> Result<(), FrameError> {
        let frame_offset = *self.open_frame_offset.get_or_insert_with(|| {
            self.buffer.extend_from_slice(&[0; HEADER_BYTES]);
            self.buffer.len() - HEADER_BYTES
        });
        let message_offset = self.buffer.len();
        let result = postcard::serialize_with_flavor(message, Appender(&mut self.buffer))
            .map_err(FrameError::from)
            .and_then(|()| check_length(self.buffer.len() - message_offset, MAX_MESSAGE_BYTES));
        if result.is_err() {
            self.buffer.truncate(message_offset);
        } else if self.buffer.len() - frame_offset >= TARGET_PAYLOAD_BYTES {
            self.finish_frame();
        }
        result
    }

    /// Finishes the open frame and returns every byte that has not been written yet.
    pub fn get_unwritten_bytes(&mut self) -> &[u8] {
        self.finish_frame();
        &self.buffer[self.written_offset..]
    }

    /// Discards the first `byte_count` bytes of the last result of `get_unwritten_bytes`.
    pub fn advance(&mut self, byte_count: usize) {
        assert!(self.open_frame_offset.is_none(), "advance must directly follow get_unwritten_bytes");
        self.written_offset += byte_count;
        // Moving no more bytes than were written keeps the amortized cost linear.
        if self.written_offset >= self.queued_bytes() {
            self.buffer.drain(..self.written_offset);
            self.written_offset = 0;
        }
        if self.buffer.is_empty() && self.buffer.capacity() > MAX_RETAINED_BUFFER_BYTES {
            self.buffer = Vec::new();
        }
    }

    fn finish_frame(&mut self) {
        let Some(frame_offset) = self.open_frame_offset.take() else { return };
        let (header, payload) = self.buffer[frame_offset..].split_at_mut(HEADER_BYTES);
        header[0] = FORMAT_VERSION;
        header[1..5].copy_from_slice(&(payload.len() as u32).to_le_bytes());
        header[5..].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
    }
}

/// Serializes directly into the output buffer, without an intermediate copy.
struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// The total length of the frame that starts with `header`.
pub fn get_frame_length(header: &[u8; HEADER_BYTES], max_payload_bytes: usize) -> Result<usize, FrameError> {
    if header[0] != FORMAT_VERSION {
        return Err(FrameError::UnsupportedVersion(header[0]));
    }
    let payload_length = u32::from_le_bytes([header[1], header[2], header[3], header[4]]) as usize;
    check_length(payload_length, max_payload_bytes)?;
    Ok(HEADER_BYTES + payload_length)
}

/// Delivers the messages of the complete frames at the start of `input`, and returns those frames' length.
pub fn decode_frames<M: DeserializeOwned>(
    input: &[u8],
    mut deliver_message: impl FnMut(M),
) -> Result<usize, FrameError> {
    let mut remaining = input;
    while let Some(mut payload) = take_payload(&mut remaining)? {
        while !payload.is_empty() {
            let (message, rest) = postcard::take_from_bytes(payload)?;
            deliver_message(message);
            payload = rest;
        }
    }
    Ok(input.len() - remaining.len())
}

/// Verifies the frame at the start of `input` and advances past it. Returns `None` if it is incomplete.
pub fn take_payload<'a>(input: &mut &'a [u8]) -> Result<Option<&'a [u8]>, FrameError> {
    let Some(header) = input.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    let Some(frame) = input.split_off(..get_frame_length(header, MAX_PAYLOAD_BYTES)?) else {
        return Ok(None);
    };
    let payload = &frame[HEADER_BYTES..];
    let expected = u32::from_le_bytes([header[5], header[6], header[7], header[8]]);
    let actual = crc32fast::hash(payload);
    if actual == expected {
        Ok(Some(payload))
    } else {
        Err(FrameError::ChecksumMismatch { expected, actual })
    }
}

fn check_length(length: usize, limit: usize) -> Result<(), FrameError> {
    if length > limit { Err(FrameError::TooLarge { length, limit }) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn encode_messages(messages: &[impl Serialize]) -> Vec<u8> {
        let mut writer = FrameWriter::default();
        messages.iter().for_each(|message| writer.push_message(message).unwrap());
        writer.get_unwritten_bytes().to_vec()
    }

    #[test]
    fn encodes_the_documented_layout() {
        assert_eq!(encode_messages(b"123456789"), b"\x02\x09\0\0\0\x26\x39\xf4\xcb123456789");
    }

    #[test]
    fn rejects_an_oversized_frame_from_its_header_alone() {
        let result = decode_frames::<u8>(b"\x02\xff\xff\xff\xff\0\0\0\0", drop);
        assert_eq!(result, Err(FrameError::TooLarge { length: u32::MAX as usize, limit: MAX_PAYLOAD_BYTES }));
    }

    #[test]
    fn keeps_earlier_messages_when_a_message_is_oversized() {
        let mut writer = FrameWriter::default();
        writer.push_message(&7u8).unwrap();
        let result = writer.push_message(&Bytes::from(vec![0; MAX_MESSAGE_BYTES]));
        assert!(matches!(result, Err(FrameError::TooLarge { .. })));
        assert_eq!(writer.get_unwritten_bytes(), encode_messages(&[7u8]));
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn delivers_messages_across_partial_writes(steps in vec((0..50_000usize, 0..80_000usize), 1..20)) {
            let (mut writer, mut input) = (FrameWriter::default(), Vec::new());
            let (mut expected, mut received) = (Vec::new(), Vec::<Bytes>::new());
            for (message_length, write_limit) in steps.into_iter().chain([(1, usize::MAX)]) {
                let message = Bytes::from(vec![expected.len() as u8; message_length]);
                writer.push_message(&message).unwrap();
                expected.push(message);
                let byte_count = writer.queued_bytes().min(write_limit);
                input.extend_from_slice(&writer.get_unwritten_bytes()[..byte_count]);
                writer.advance(byte_count);
                let consumed = decode_frames(&input, |message| received.push(message)).unwrap();
                input.drain(..consumed);
            }
            prop_assert!(received == expected && input.is_empty());
        }

        #[test]
        fn delivers_nothing_from_a_frame_with_a_flipped_bit(messages in vec(any::<u64>(), 1..10)) {
            for bit_index in 0..encode_messages(&messages).len() * 8 {
                let mut input = encode_messages(&messages);
                input[bit_index / 8] ^= 1 << (bit_index % 8);
                let result = decode_frames::<u64>(&input, |message| panic!("delivered {message}"));
                prop_assert!(matches!(result, Err(_) | Ok(0)));
            }
        }
    }
}
