//! Disk lanes: one thread each, started on first use, so a role without a disk has no second thread.
//!
//! The queues need no bound of their own, because each role limits its outstanding jobs.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::{Context, Poll};

use folkring_role::{DiskCompletion, DiskJob, DiskLane};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::affinity::{NodeAffinity, ThreadAffinity};

/// Half the share of an ordinary thread. Flushes need about that to keep up with a replica on a saturated core.
const BACKGROUND_NICENESS: i32 = 3;
/// The four lanes that read the archive get about that share together.
const ARCHIVE_READ_NICENESS: i32 = 9;

pub struct DiskLanes {
    job_senders: BTreeMap<DiskLane, Sender<DiskJob>>,
    completion_sender: UnboundedSender<DiskCompletion>,
    completions: UnboundedReceiver<DiskCompletion>,
    affinity: ThreadAffinity,
}

impl Default for DiskLanes {
    fn default() -> Self {
        Self::new(NodeAffinity::new().create_thread_affinity())
    }
}

impl DiskLanes {
    pub(super) fn new(affinity: ThreadAffinity) -> Self {
        let (completion_sender, completions) = unbounded_channel();
        Self { job_senders: Default::default(), completion_sender, completions, affinity }
    }

    pub fn submit_job(&mut self, lane: DiskLane, job: DiskJob) -> io::Result<()> {
        let sender = match self.job_senders.entry(lane) {
            Entry::Occupied(sender) => sender.into_mut(),
            Entry::Vacant(vacant) => {
                let ((sender, jobs), completions) = (channel(), self.completion_sender.clone());
                let (name, affinity) = (format!("disk-{lane:?}").to_lowercase(), self.affinity.clone());
                std::thread::Builder::new()
                    .name(name)
                    .spawn(move || run_lane(lane, jobs, completions, affinity))?;
                vacant.insert(sender)
            }
        };
        sender.send(job).map_err(|_| io::Error::other(format!("the thread of lane {lane:?} has exited")))
    }

    pub fn poll_completion(&mut self, task: &mut Context) -> Poll<Option<DiskCompletion>> {
        self.completions.poll_recv(task)
    }
}

fn run_lane(
    lane: DiskLane,
    jobs: Receiver<DiskJob>,
    completions: UnboundedSender<DiskCompletion>,
    mut affinity: ThreadAffinity,
) {
    affinity.unpin_thread();
    let niceness = match lane {
        DiskLane::Log | DiskLane::Read | DiskLane::Probe => 0,
        DiskLane::Background | DiskLane::ArchiveWrite => BACKGROUND_NICENESS,
        DiskLane::ArchiveRead(_) => ARCHIVE_READ_NICENESS,
    };
    // On Linux this affects only the calling thread.
    let _ = rustix::process::nice(niceness);
    let _ = jobs.into_iter().try_for_each(|job| {
        if lane == DiskLane::Log {
            affinity.follow_node();
        }
        completions.send(job())
    });
}
