//! A second feed stream that replaces a silent or slow one only by overtaking it.
//!
//! Closing the first stream at once would add the time to connect, which can be seconds, to the lag of a feed whose
//! server may not even be at fault.

use anyhow::Result;
use futures::StreamExt;
use futures::stream::{self, BoxStream};

use crate::system::FeedFrame;

/// After this time a race ends, if the first stream has delivered meanwhile.
const RACE_DURATION_US: u64 = 3_000_000;

pub(super) type Frames = BoxStream<'static, Result<FeedFrame>>;

pub(super) struct FeedRace {
    pub frames: Frames,
    pub endpoint_index: usize,
    pub after_revision: u64,
    pub started_at_us: u64,
}

impl FeedRace {
    pub fn is_lost(&self, revision: u64, now_us: u64) -> bool {
        revision > self.after_revision && now_us >= self.started_at_us + RACE_DURATION_US
    }

    /// Returns the changes after `revision` once this stream has them, and never after its failure. Safe to cancel.
    pub async fn receive_frame_after(&mut self, revision: u64) -> FeedFrame {
        loop {
            match self.frames.next().await {
                Some(Ok(mut frame)) if frame.last_revision > revision => {
                    if frame.after_revision < revision {
                        frame.after_revision = revision;
                        frame.offers.retain(|offer| offer.version > revision);
                    }
                    return frame;
                }
                Some(Ok(_)) => {}
                _ => self.frames = stream::pending().boxed(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use folkring_checker::event::{OfferState, Status};
    use futures::FutureExt;

    use super::*;

    #[test]
    fn delivers_only_what_the_first_stream_has_not() {
        let frames = [(10, 12), (12, 15)].map(|(after_revision, last_revision)| {
            let offers = (after_revision + 1..=last_revision).map(|version| OfferState {
                offer_id: 1,
                version,
                filled_quantity: 0,
                status: Status::Open,
                terms: None,
            });
            Ok(FeedFrame { after_revision, last_revision, offers: offers.collect() })
        });
        let frames = stream::iter(frames).boxed();
        let mut race = FeedRace { frames, endpoint_index: 1, after_revision: 10, started_at_us: 0 };
        let frame = race.receive_frame_after(13).now_or_never().unwrap();
        let versions = Vec::from_iter(frame.offers.iter().map(|offer| offer.version));
        assert_eq!((frame.after_revision, versions), (13, vec![14, 15]));
        assert!(race.receive_frame_after(15).now_or_never().is_none());
        assert!(race.is_lost(11, RACE_DURATION_US) && !race.is_lost(10, RACE_DURATION_US));
    }
}
