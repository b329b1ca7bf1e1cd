//! The slices that lead a shard from a lost log to the start of a new log generation.
//!
//! A generation starts only after every surveyed replica has stored them. Replicas still follow it through the sequencers,
//! because it may never get a leader. But if its log is lost too, some shards can be in it and others not. The next
//! recovery then makes the others apply these files, so that it has only one generation to merge.

use std::collections::BTreeSet;
use std::sync::Arc;

use folkring_role::{Context, DiskLane};
use folkring_storage::{FileSystem, Result, read_atomic_file, write_atomic_file};
use folkring_wire::batch::{CommittedBatch, LogGeneration};
use folkring_wire::codec::{decode_value, encode_value};

use crate::replica::{JobOutcome, Replica};

const NAME_PREFIX: &str = "recovered-";

/// A generation and the index of a page of its slices.
type PageId = (LogGeneration, usize);

fn format_name((generation, page_index): PageId) -> String {
    format!("{NAME_PREFIX}{generation}-{page_index}")
}

fn parse_name(name: &str) -> Option<PageId> {
    let (generation, page_index) = name.strip_prefix(NAME_PREFIX)?.split_once('-')?;
    Some((LogGeneration(generation.parse().ok()?), page_index.parse().ok()?))
}

/// How far one pause has applied the pages of a generation.
pub(super) struct PageCursor {
    next_page: PageId,
    /// Of `next_page`, once it has been read.
    slices: Option<std::vec::IntoIter<CommittedBatch>>,
}

impl PageCursor {
    pub fn new(generation: LogGeneration) -> Self {
        Self { next_page: (generation, 0), slices: None }
    }

    /// The next loaded slice that continues the log of `replica`, or replaces its unstable end. None does if the replica has
    /// stable transactions that the recovery abandoned, or lacks earlier ones.
    pub fn take_slice(&mut self, replica: &Replica) -> Option<CommittedBatch> {
        let (stable_index, end) =
            (replica.unapplied.get_stable_mark(&replica.state).0.index, replica.get_end());
        let is_next = |slice: &CommittedBatch| {
            let covers_end = (slice.previous.index + 1..slice.position.index).contains(&end.index);
            slice.previous == end
                || covers_end && (!slice.starts_generation() || stable_index <= slice.previous.index)
        };
        let slice = self.slices.as_mut()?.find(is_next);
        if slice.is_none() {
            (self.next_page.1, self.slices) = (self.next_page.1 + 1, None);
        }
        slice.map(|slice| CommittedBatch {
            previous: if slice.starts_generation() { slice.previous } else { end },
            ..slice
        })
    }
}

pub struct LoadedPage(PageId, Vec<CommittedBatch>);

pub(super) struct RecoveredSlices {
    file_system: Arc<dyn FileSystem>,
    page_ids: BTreeSet<PageId>,
    is_loading: bool,
}

impl RecoveredSlices {
    pub fn open(file_system: &Arc<dyn FileSystem>) -> Result<Self> {
        let page_ids = file_system.list_files()?.iter().filter_map(|name| parse_name(name)).collect();
        Ok(Self { file_system: file_system.clone(), page_ids, is_loading: false })
    }

    /// Returns the disk job that stores the page.
    pub fn prepare_write(
        &mut self,
        page_id: PageId,
        slices: Vec<CommittedBatch>,
    ) -> impl FnOnce() -> Result<()> + use<> {
        self.page_ids.insert(page_id);
        let file_system = self.file_system.clone();
        move || match write_atomic_file(&file_system, &format_name(page_id), &encode_value(&slices)) {
            // The other replicas have the same page, and this recovery does not need it.
            Err(error) if error.is_disk_full() => Ok(()),
            result => result,
        }
    }

    /// Whether `replica` has yet to apply a page at `cursor`.
    pub fn has_next_page(&self, replica: &Replica, cursor: &PageCursor) -> bool {
        replica.unapplied.project_slots(&replica.state).map_version < cursor.next_page.0.first_map_version()
            && self.page_ids.contains(&cursor.next_page)
    }

    pub fn start_load(&mut self, context: &mut Context, replica: &Replica, cursor: &PageCursor) {
        if self.is_loading || cursor.slices.is_some() || !self.has_next_page(replica, cursor) {
            return;
        }
        self.is_loading = true;
        let (file_system, page_id) = (self.file_system.clone(), cursor.next_page);
        replica.run_job(context, DiskLane::Background, move || {
            let slices = match read_atomic_file(&file_system, &format_name(page_id)) {
                // The survey then relies on the other replicas.
                Err(error) if error.is_corruption() => Ok(None),
                result => result.map(|contents| Some(decode_value(&contents?))),
            };
            JobOutcome::RecoveredPageLoaded(
                slices.map(|slices| LoadedPage(page_id, slices.unwrap_or_default())),
            )
        });
    }

    pub fn finish_load(&mut self, LoadedPage(page_id, slices): LoadedPage, cursor: &mut PageCursor) {
        self.is_loading = false;
        if cursor.next_page == page_id {
            cursor.slices = Some(slices.into_iter());
        }
    }

    /// Deletes the pages of each generation whose start the replica's own log has passed.
    pub fn remove_obsolete_pages(&mut self, context: &mut Context, replica: &Replica) {
        let generation = LogGeneration::from_map_version(replica.log_writer.durable.map_version.unwrap_or(0));
        for page_id in self.page_ids.extract_if(..=(generation, usize::MAX), |_| true) {
            let (file_system, name) = (self.file_system.clone(), format_name(page_id));
            let remove_file = move || match file_system.list_files()?.contains(&name) {
                true => file_system.remove_file(&name),
                false => Ok(()),
            };
            replica.run_job(context, DiskLane::Background, move || {
                JobOutcome::Finished(remove_file().map_err(Into::into))
            });
        }
    }
}
