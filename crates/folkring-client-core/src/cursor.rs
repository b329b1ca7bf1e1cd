//! A subscriber's position in the feed across reconnects. Does no I/O and reads no clock.
//!
//! Subscribe after [`FeedCursor::position`] and pass every frame's range to [`FeedCursor::handle_frame`].
//! If that fails, the stream breaks or [`FeedCursor::deadline_us`] passes, subscribe again on another
//! gateway and call [`FeedCursor::handle_subscribe`].

/// An idle feed sends a frame every second, so this much silence means that the gateway hangs.
pub const SILENCE_TIMEOUT_US: u64 = 3_000_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("feed frame ({after_revision}, {last_revision}] does not continue from revision {position}")]
pub struct FeedDiscontinuity {
    pub position: u64,
    pub after_revision: u64,
    pub last_revision: u64,
}

#[derive(Debug, Clone)]
pub struct FeedCursor {
    position: Option<u64>,
    deadline_us: u64,
}

impl FeedCursor {
    /// Without `after_revision`, the first frame determines the position.
    pub fn new(after_revision: Option<u64>) -> Self {
        Self { position: after_revision, deadline_us: 0 }
    }

    /// The last revision delivered.
    pub fn position(&self) -> Option<u64> {
        self.position
    }

    pub fn deadline_us(&self) -> u64 {
        self.deadline_us
    }

    pub fn handle_subscribe(&mut self, now_us: u64) {
        self.deadline_us = now_us + SILENCE_TIMEOUT_US;
    }

    /// Advances over a frame. On a gap or an overlap the position stays, and the caller discards the frame.
    pub fn handle_frame(
        &mut self,
        after_revision: u64,
        last_revision: u64,
        now_us: u64,
    ) -> Result<(), FeedDiscontinuity> {
        let position = self.position.unwrap_or(after_revision);
        if after_revision != position || last_revision < after_revision {
            return Err(FeedDiscontinuity { position, after_revision, last_revision });
        }
        self.position = Some(last_revision);
        self.deadline_us = now_us + SILENCE_TIMEOUT_US;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_the_frame_that_continues_the_position() {
        let mut cursor = FeedCursor::new(None);
        cursor.handle_frame(5, 9, 7).unwrap();
        for (after_revision, last_revision) in [(10, 12), (8, 12), (9, 8)] {
            assert!(cursor.handle_frame(after_revision, last_revision, 100).is_err());
        }
        assert_eq!((cursor.position(), cursor.deadline_us()), (Some(9), 7 + SILENCE_TIMEOUT_US));
    }
}
