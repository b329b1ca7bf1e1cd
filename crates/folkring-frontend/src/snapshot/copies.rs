//! Lets a download in pages outlast its revision.
//!
//! The shards keep a revision for about a minute, and keeping it longer would cost them every version since. So when a client
//! requests a second page, the gateway copies the snapshot to a temporary file, as fast as it would stream it. All downloads of
//! one revision share the copy, so it has every slot and is completed even if the download that started it has ended.
//! A page that the copy has is read from there, and any other from the shards. See `journal/paged-downloads.md`.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use folkring_book::{Offer, OfferChange, Revision, SLOT_COUNT, Slot, Subject};
use folkring_feed::encoding::decode_block;
use folkring_wire::query::{ColumnChunk, ScanCursor};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::{MAX_CONCURRENT_RANGES, MAX_PACED_DURATION, SLOTS_PER_RANGE, list_ranges};
use crate::Service;
use crate::auth::Caller;
use crate::background::{Urgency, measure_step};
use crate::error::{ApiError, ApiResult};

/// Beyond these limits a download reads from the shards, and expires with its revision.
const MAX_COPY_COUNT: usize = 64;
const MAX_COPIES_PER_SUBJECT: usize = 16;
const MAX_TOTAL_BYTES: u64 = 4 << 30;
/// A copy is deleted after this time without a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A page ends after this many wants, like one from the shards.
const MAX_PAGE_WANT_COUNT: usize = 64 << 10;

#[derive(Clone, Copy)]
struct StoredChunk {
    /// Of the chunk's last offer.
    last_cursor: ScanCursor,
    offset: u64,
    length: usize,
}

struct SnapshotCopy {
    subject: Subject,
    /// It has no name, so it ends with the process.
    file: File,
    file_length: AtomicU64,
    state: Mutex<CopyState>,
}

struct CopyState {
    /// The complete ranges, by their first slot.
    ranges: BTreeMap<u32, Arc<[StoredChunk]>>,
    used_at: Instant,
    /// Whether the last request was for the last page. Such a copy is kept for a retry, until another needs its room.
    is_finished: bool,
}

pub struct Copies {
    directory: PathBuf,
    by_revision: Mutex<BTreeMap<Revision, Arc<SnapshotCopy>>>,
}

fn decode_offers(block: &[u8]) -> impl DoubleEndedIterator<Item = Offer> + use<> {
    decode_block(block).into_iter().map(|change| match change {
        OfferChange::Whole(offer) => offer,
        OfferChange::Progress { .. } => unreachable!("a snapshot has only whole offers"),
    })
}

impl SnapshotCopy {
    fn append_range(&self, first_slot: u32, chunks: &[ColumnChunk]) -> std::io::Result<()> {
        let append_chunk = |ColumnChunk { columns, .. }: &ColumnChunk| {
            let last_offer = decode_offers(columns).next_back().expect("a chunk has an offer");
            let (offset, length) = (self.file_length.fetch_add(columns.len() as u64, Relaxed), columns.len());
            self.file.write_all_at(columns, offset)?;
            Ok(StoredChunk { last_cursor: ScanCursor::from_offer_id(last_offer.offer_id), offset, length })
        };
        let stored = chunks.iter().map(append_chunk).collect::<std::io::Result<_>>()?;
        self.state.lock().ranges.insert(first_slot, stored);
        Ok(())
    }

    fn find_range(&self, slot: Slot) -> Option<Arc<[StoredChunk]>> {
        self.state.lock().ranges.get(&find_range_start(slot)).cloned()
    }

    /// Returns the offers from `cursor` on, and the next cursor. It stops at a range that is not copied yet.
    fn read_page(&self, mut cursor: ScanCursor, limit: usize) -> std::io::Result<CopiedPage> {
        let (mut offers, mut want_count, mut block) = (Vec::with_capacity(limit), 0, Vec::new());
        while let Some(chunks) = self.find_range(cursor.slot) {
            for chunk in chunks.iter().filter(|chunk| chunk.last_cursor >= cursor) {
                block.resize(chunk.length, 0);
                self.file.read_exact_at(&mut block, chunk.offset)?;
                for offer in decode_offers(&block) {
                    let offer_cursor = ScanCursor::from_offer_id(offer.offer_id);
                    if offers.len() >= limit || want_count >= MAX_PAGE_WANT_COUNT {
                        return Ok((offers, Some(offer_cursor)));
                    }
                    if offer_cursor >= cursor {
                        want_count += offer.wants.len();
                        offers.push(offer);
                    }
                }
            }
            cursor = ScanCursor {
                slot: Slot((find_range_start(cursor.slot) + SLOTS_PER_RANGE) as u16),
                key: (0, 0),
            };
        }
        Ok((offers, (usize::from(cursor.slot.0) < SLOT_COUNT).then_some(cursor)))
    }
}

type CopiedPage = (Vec<Offer>, Option<ScanCursor>);

fn find_range_start(slot: Slot) -> u32 {
    u32::from(slot.0) / SLOTS_PER_RANGE * SLOTS_PER_RANGE
}

impl Copies {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, by_revision: Mutex::default() }
    }

    /// Returns `None` if `revision` has a copy already, or if there is no room.
    fn create_copy(&self, revision: Revision, subject: &Subject) -> Option<Arc<SnapshotCopy>> {
        let mut copies = self.by_revision.lock();
        let has_room = |copies: &BTreeMap<_, Arc<SnapshotCopy>>| {
            let own_count = copies.values().filter(|copy| copy.subject == *subject).count();
            copies.len() < MAX_COPY_COUNT && own_count < MAX_COPIES_PER_SUBJECT
        };
        if copies.contains_key(&revision) {
            return None;
        }
        if !has_room(&copies) {
            copies.retain(|_, copy| !copy.state.lock().is_finished);
        }
        let file = has_room(&copies).then(|| tempfile::tempfile_in(&self.directory))?;
        let file =
            file.inspect_err(|error| tracing::warn!(%error, "cannot create the copy of a snapshot")).ok()?;
        let state =
            Mutex::new(CopyState { ranges: BTreeMap::new(), used_at: Instant::now(), is_finished: false });
        let copy = Arc::new(SnapshotCopy { subject: subject.clone(), file, file_length: 0.into(), state });
        copies.insert(revision, copy.clone());
        Some(copy)
    }

    fn contains_copy(&self, copy: &Arc<SnapshotCopy>) -> bool {
        self.by_revision.lock().values().any(|other| Arc::ptr_eq(other, copy))
    }

    fn check_size(&self) -> ApiResult<()> {
        let mut copies = self.by_revision.lock();
        let count_bytes = |copies: &BTreeMap<_, Arc<SnapshotCopy>>| {
            copies.values().map(|copy| copy.file_length.load(Relaxed)).sum::<u64>()
        };
        if count_bytes(&copies) > MAX_TOTAL_BYTES {
            copies.retain(|_, copy| !copy.state.lock().is_finished);
        }
        match count_bytes(&copies) <= MAX_TOTAL_BYTES {
            true => Ok(()),
            false => Err(create_copy_error(format_args!("all copies exceed {MAX_TOTAL_BYTES} bytes"))),
        }
    }
}

fn create_copy_error(cause: impl std::fmt::Display) -> ApiError {
    ApiError::new(
        folkring_api::v1::Reason::Unavailable,
        format!("the copy of the snapshot has failed: {cause}"),
    )
}

impl Service {
    /// Returns `None` unless a copy has the page's start. It does not check the caller.
    pub fn read_copied_page(
        &self,
        revision: Revision,
        cursor: ScanCursor,
        limit: u32,
    ) -> Option<impl Future<Output = ApiResult<CopiedPage>>> {
        let copy = self.snapshot_copies.by_revision.lock().get(&revision)?.clone();
        copy.state.lock().used_at = Instant::now();
        copy.find_range(cursor.slot)?;
        let read_page = move |_: &mut _| {
            let page = copy.read_page(cursor, limit as usize).map_err(create_copy_error)?;
            copy.state.lock().is_finished = page.1.is_none();
            Ok(page)
        };
        Some(async move { self.run_background_job(Urgency::Listing(Some(revision)), read_page).await? })
    }

    /// Records that the shards have answered a page other than the first. `next_cursor` is that of the following page.
    pub fn continue_download(
        self: &Arc<Self>,
        caller: &Caller,
        revision: Revision,
        next_cursor: Option<ScanCursor>,
    ) {
        if let Some(copy) = self.snapshot_copies.by_revision.lock().get(&revision) {
            copy.state.lock().is_finished = next_cursor.is_none();
        }
        if next_cursor.is_none() {
            return;
        }
        let Some(copy) = self.snapshot_copies.create_copy(revision, &caller.subject) else { return };
        let (service, weak_copy) = (self.clone(), Arc::downgrade(&copy));
        tokio::spawn(async move {
            let result = service.fill_copy(copy, revision).await;
            let result = result
                .inspect_err(|error| tracing::warn!(%revision, error.message, "cannot copy a snapshot"));
            let get_end_time = || Some(weak_copy.upgrade()?.state.lock().used_at + IDLE_TIMEOUT);
            while let Some(time) = get_end_time().filter(|&time| result.is_ok() && Instant::now() < time) {
                sleep_until(time).await;
            }
            let is_other = |copy: &Arc<_>| Arc::as_ptr(copy) != weak_copy.as_ptr();
            service.snapshot_copies.by_revision.lock().retain(|_, copy| is_other(copy));
        });
    }

    async fn fill_copy(self: &Arc<Self>, copy: Arc<SnapshotCopy>, revision: Revision) -> ApiResult<()> {
        let (start_time, mut slot_count) = (Instant::now(), 0);
        let read_range = |slots: std::ops::Range<u32>| async move {
            ApiResult::Ok((slots.start, self.clone().read_range(revision, slots, false).await?.1))
        };
        let ranges = stream::iter(list_ranges(0..SLOT_COUNT as u32, 0));
        let mut ranges = ranges.map(read_range).buffer_unordered(MAX_CONCURRENT_RANGES);
        while let Some(range) = ranges.next().await.filter(|_| self.snapshot_copies.contains_copy(&copy)) {
            let ((first_slot, chunks), copy) = (range?, copy.clone());
            self.snapshot_copies.check_size()?;
            let byte_count = chunks.iter().map(|chunk| chunk.columns.len()).sum();
            let append =
                tokio::task::spawn_blocking(move || measure_step(|| copy.append_range(first_slot, &chunks)));
            let (result, cpu_time) = append.await.map_err(create_copy_error)?;
            result.map_err(create_copy_error)?;
            slot_count += SLOTS_PER_RANGE;
            let deadline = start_time + MAX_PACED_DURATION * slot_count / SLOT_COUNT as u32;
            self.background.pace_stream(byte_count, cpu_time, deadline).await;
        }
        self.metrics.snapshot_copy_count.inc();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subject_at_its_limit_gets_a_copy_only_in_place_of_a_finished_one() {
        let directory = tempfile::tempdir().unwrap();
        let (copies, subject) = (Copies::new(directory.path().into()), Subject::from("fleet"));
        let limit = MAX_COPIES_PER_SUBJECT as u64;
        let own = Vec::from_iter(
            (0..limit).map(|revision| copies.create_copy(Revision(revision), &subject).unwrap()),
        );
        assert!(copies.create_copy(Revision(limit), &subject).is_none());
        assert!(copies.create_copy(Revision(100), &Subject::from("other")).is_some());
        own[0].state.lock().is_finished = true;
        assert!(copies.create_copy(Revision(limit), &subject).is_some());

        own[1].file_length.store(MAX_TOTAL_BYTES + 1, Relaxed);
        assert!(copies.check_size().is_err());
        own[1].state.lock().is_finished = true;
        assert!(copies.check_size().is_ok());
    }
}
