//! Drives one worker against the reference on the calling thread. The clock is virtual, so the seed determines the result.

use std::sync::Arc;

use anyhow::Result;

use super::ReferenceSystem;
use crate::clock::Clock;
use crate::generator::{ChangeDistributor, Context, Worker};
use crate::history_file::History;
use crate::measurements::Measurements;
use crate::schedule::Schedule;
use crate::system::{FeedFrame, System};

const STEP_US: u64 = 250;

pub(crate) struct VirtualRun<'a, F> {
    clock: &'a Clock,
    reference: &'a ReferenceSystem,
    worker: Worker,
    distributor: ChangeDistributor,
    observe_frame: F,
}

impl<'a, F: FnMut(FeedFrame)> VirtualRun<'a, F> {
    /// Requests reach `reference` through `wrapper`. `history` receives the attempts, and `observe_frame` the feed.
    pub fn load_book(
        context: &'a Arc<Context>,
        reference: &'a ReferenceSystem,
        wrapper: Arc<dyn System>,
        history: Option<History>,
        observe_frame: F,
    ) -> Result<Self> {
        let worker = Worker::new(Arc::clone(context), 0, wrapper, history)?;
        let distributor = ChangeDistributor::new(Arc::clone(context));
        let mut run = Self { clock: &context.clock, reference, worker, distributor, observe_frame };
        run.worker.start_loading(0);
        run.run_until_idle(STEP_US)?;
        Ok(run)
    }

    pub fn run_workload(mut self, schedule: Arc<Schedule>) -> Result<Measurements> {
        // The schedule is already fixed, so these posts take no virtual time.
        self.worker.start_loading_expiring_offers(&schedule);
        self.run_until_idle(0)?;
        self.worker.start_workload(Arc::clone(&schedule));
        self.run_until_idle(STEP_US)?;
        self.worker.abandon_requests();
        let (mut measurements, efficiency) = self.worker.into_measurements();
        measurements += efficiency.count_deferred_candidates(&Default::default(), &schedule);
        Ok(measurements)
    }

    fn run_until_idle(&mut self, step_us: u64) -> Result<()> {
        while !self.worker.is_idle() {
            let has_sent = self.worker.send_requests();
            for frame in self.reference.frames.send_replace(Vec::new()) {
                frame.offers.iter().for_each(|offer| _ = self.distributor.add_entry(offer));
                for batch in &self.distributor.take_batches(frame.last_revision, false)[0] {
                    self.worker.apply_batch(batch);
                }
                (self.observe_frame)(frame);
            }
            self.worker.handle_responses()?;
            self.clock.advance_time(if has_sent { step_us } else { STEP_US });
        }
        Ok(())
    }
}
