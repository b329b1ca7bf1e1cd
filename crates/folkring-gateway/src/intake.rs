//! Decides when the writes that one stream has received are decoded and submitted, or refused undecoded.
//!
//! Credits protect the cluster behind a gateway, and the intake protects the gateway's own core. A saturated gateway
//! that stopped reading would leave a cancel in the socket behind every earlier write. So a stream reads ahead and
//! sorts its writes by class. Each class submits only a bounded weight ahead of the event loop, which also makes
//! streams take turns, and what waits too long is refused.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use folkring_wire::Settings;

use crate::WriteClass;

/// After this many cancels and this many other submissions, the event loop serves its peers. A cancel waits for
/// several turns of a saturated gateway; see `journal/overload.md`.
pub const MAX_SUBMISSIONS_PER_POLL: usize = 256;
/// A write weighs 1, plus 1 for each of these.
pub const BYTES_PER_WEIGHT: usize = 256;
const MAX_GROUP_WEIGHT: usize = 256;
/// Submitted but not yet taken by the event loop, per class. That queue has no timeout, so beyond this weight of all
/// streams together, only a stream below `GUARANTEED_STREAM_WEIGHT` may add a group.
const MAX_SUBMITTED_WEIGHT: usize = 8 * MAX_GROUP_WEIGHT;
const GUARANTEED_STREAM_WEIGHT: usize = MAX_GROUP_WEIGHT / 2;
/// Beyond this the stream stops reading.
const MAX_BACKLOG_WEIGHT: usize = (32 << 20) / BYTES_PER_WEIGHT;

/// Writes, of type `W`, that have one class and come from one message, of type `M`.
pub struct WriteGroup<M, W> {
    pub class: WriteClass,
    pub message: M,
    pub writes: Vec<W>,
    weight: usize,
}

pub type ClassWeights = [AtomicUsize; WriteClass::COUNT];

struct SubmittedWeights {
    of_stream: ClassWeights,
    of_gateway: Arc<ClassWeights>,
    notify_stream: Box<dyn Fn() + Send + Sync>,
}

impl SubmittedWeights {
    /// Returns the stream's weight and the gateway's.
    fn get_weights(&self, class: WriteClass) -> [&AtomicUsize; 2] {
        [&self.of_stream[class as usize], &self.of_gateway[class as usize]]
    }
}

/// Counts a group toward its stream's and its gateway's limits until the event loop drops it.
pub struct SubmissionPermit<M, W> {
    pub group: WriteGroup<M, W>,
    submitted: Arc<SubmittedWeights>,
}

impl<M, W> Drop for SubmissionPermit<M, W> {
    fn drop(&mut self) {
        for weight in self.submitted.get_weights(self.group.class) {
            weight.fetch_sub(self.group.weight, Relaxed);
        }
        (self.submitted.notify_stream)();
    }
}

pub struct Intake<M, W> {
    backlogs: [VecDeque<WriteGroup<M, W>>; WriteClass::COUNT],
    backlog_weight: usize,
    /// For each class, whether a group has timed out since its backlog was last empty.
    overload_flags: [bool; WriteClass::COUNT],
    submitted: Arc<SubmittedWeights>,
}

impl<M: Clone, W> Intake<M, W> {
    /// All streams of a gateway share `gateway_weights`. `notify_stream` is called when [`Self::take_group`] may succeed
    /// again.
    pub fn new(gateway_weights: Arc<ClassWeights>, notify_stream: impl Fn() + Send + Sync + 'static) -> Self {
        let submitted = Arc::new(SubmittedWeights {
            of_stream: Default::default(),
            of_gateway: gateway_weights,
            notify_stream: Box::new(notify_stream),
        });
        Self {
            backlogs: Default::default(),
            backlog_weight: 0,
            overload_flags: Default::default(),
            submitted,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.backlog_weight == 0
    }

    pub fn is_full(&self) -> bool {
        self.backlog_weight >= MAX_BACKLOG_WEIGHT
    }

    /// Each of `writes` comes with its class and its encoded size in bytes.
    pub fn add_message(&mut self, message: M, writes: impl ExactSizeIterator<Item = (WriteClass, usize, W)>) {
        let (capacity, mut has_open_group) = (writes.len().min(MAX_GROUP_WEIGHT), [false; WriteClass::COUNT]);
        for (class, byte_count, write) in writes {
            let backlog = &mut self.backlogs[class as usize];
            if !has_open_group[class as usize] {
                let writes = Vec::with_capacity(capacity);
                backlog.push_back(WriteGroup { class, message: message.clone(), writes, weight: 0 });
            }
            let group = backlog.back_mut().expect("the backlog ends with an open group");
            let weight = 1 + byte_count / BYTES_PER_WEIGHT;
            group.writes.push(write);
            group.weight += weight;
            self.backlog_weight += weight;
            has_open_group[class as usize] = group.weight < MAX_GROUP_WEIGHT;
        }
    }

    /// Takes the oldest group of the most urgent class that may submit.
    pub fn take_group(&mut self) -> Option<SubmissionPermit<M, W>> {
        let may_submit = |group: &mut WriteGroup<M, W>| {
            let [stream_weight, gateway_weight] = self.submitted.get_weights(group.class);
            stream_weight.load(Relaxed) < GUARANTEED_STREAM_WEIGHT
                || gateway_weight.load(Relaxed) < MAX_SUBMITTED_WEIGHT
        };
        let group = self.backlogs.iter_mut().find_map(|backlog| backlog.pop_front_if(may_submit))?;
        self.backlog_weight -= group.weight;
        for weight in self.submitted.get_weights(group.class) {
            weight.fetch_add(group.weight, Relaxed);
        }
        Some(SubmissionPermit { group, submitted: self.submitted.clone() })
    }

    /// Call it for each group that [`Self::take_group`] returns, with the time since its message arrived as `age`. A gateway that is
    /// not current with the log needs its core to catch up, and cannot filter proposals, so it keeps almost no backlog of them.
    pub fn must_refuse(
        &mut self,
        settings: &Settings,
        class: WriteClass,
        age: Duration,
        is_gateway_current: bool,
    ) -> bool {
        let is_overloaded = &mut self.overload_flags[class as usize];
        let divisor = if class == WriteClass::Proposal && !is_gateway_current { 16 } else { 2 };
        let is_late =
            age > class.get_queue_timeout(settings, *is_overloaded || !is_gateway_current) / divisor;
        *is_overloaded = (*is_overloaded || is_late) && !self.backlogs[class as usize].is_empty();
        is_late
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_writes(intake: &mut Intake<(), usize>, class: WriteClass, write_count: usize) {
        intake.add_message((), (0..write_count).map(|index| (class, 50, index)));
    }

    #[test]
    fn cancel_passes_the_backlog_of_its_own_stream() {
        let (sender, notifications) = std::sync::mpsc::channel();
        let mut intake = Intake::new(Arc::default(), move || _ = sender.send(()));
        for class in [WriteClass::Proposal, WriteClass::TraderWrite] {
            add_writes(&mut intake, class, 4096);
        }
        let mut permits: Vec<_> = std::iter::from_fn(|| intake.take_group()).collect();
        assert_eq!(intake.backlog_weight, 2 * (4096 - MAX_SUBMITTED_WEIGHT));
        assert_eq!(notifications.try_iter().count(), 0);

        add_writes(&mut intake, WriteClass::Cancel, 1);
        assert_eq!(intake.take_group().unwrap().group.class, WriteClass::Cancel);
        assert!(intake.take_group().is_none());

        let mut other_intake = Intake::new(intake.submitted.of_gateway.clone(), || {});
        add_writes(&mut other_intake, WriteClass::TraderWrite, 4096);
        assert!(matches!((other_intake.take_group(), other_intake.take_group()), (Some(_), None)));

        permits.pop();
        assert_eq!(notifications.try_iter().count(), 2);
        assert_eq!(intake.take_group().unwrap().group.writes[0], MAX_SUBMITTED_WEIGHT);
    }

    #[test]
    fn proposals_wait_twice_as_long_until_one_of_their_backlog_times_out() {
        let mut intake = Intake::new(Arc::default(), || {});
        let mut list_refusals = |ages_ms: &[u64]| {
            ages_ms.iter().for_each(|_| add_writes(&mut intake, WriteClass::Proposal, 1));
            Vec::from_iter(ages_ms.iter().map(|&age_ms| {
                let class = intake.take_group().unwrap().group.class;
                intake.must_refuse(&Settings::default(), class, Duration::from_millis(age_ms), true)
            }))
        };
        assert_eq!(list_refusals(&[200, 260, 200, 100, 200]), [false, true, true, false, true]);
        assert_eq!(list_refusals(&[200]), [false]);
    }

    #[test]
    fn gateway_behind_the_log_refuses_only_waiting_proposals_early() {
        let must_refuse = |class, age_ms, is_current| {
            let mut intake = Intake::<(), ()>::new(Arc::default(), || {});
            intake.must_refuse(&Settings::default(), class, Duration::from_millis(age_ms), is_current)
        };
        assert!(must_refuse(WriteClass::Proposal, 20, false) && must_refuse(WriteClass::Proposal, 300, true));
        assert!(!must_refuse(WriteClass::Proposal, 1, false) && !must_refuse(WriteClass::Proposal, 50, true));
        assert!(!must_refuse(WriteClass::TraderWrite, 50, false));
    }
}
