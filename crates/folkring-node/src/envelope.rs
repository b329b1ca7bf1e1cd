//! The complete message type of a link. `folkring-host` cannot name it, because it includes the gateways' messages.

pub type Envelope = folkring_host::operator::Envelope<folkring_frontend::StatisticsMessage>;

#[cfg(test)]
mod tests {
    use folkring_host::transport::frame::{FrameWriter, decode_frames};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The checksum is valid, so the random payloads reach the decoder of every message type.
    #[test]
    fn decodes_random_payloads_without_panicking() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut message_count, mut error_count) = (0, 0);
        for _ in 0..200_000 {
            let mut writer = FrameWriter::default();
            for _ in 0..random.random_range(1..64) {
                // Small values are valid variant indexes and lengths.
                let max_value = [1u8, 3, 31, 255][random.random_range(0..4)];
                writer.push_message(&random.random_range(0..=max_value)).unwrap();
            }
            let result = decode_frames::<Envelope>(writer.get_unwritten_bytes(), |_| message_count += 1);
            error_count += usize::from(result.is_err());
        }
        assert!(
            message_count > 10_000 && error_count > 10_000,
            "{message_count} messages, {error_count} errors"
        );
    }
}
