//! The requests of one worker, in slots that can be prefetched.
//!
//! A request occupies seven cache lines, which are evicted between the events of its life. So each pass over several
//! requests loads the following ones while it handles one.

use folkring_book::store::prefetch_address;

use super::request::{PendingRequest, RequestHandle};

const CACHE_LINE_BYTES: usize = 64;
/// A pass prefetches this many requests ahead.
pub(crate) const PREFETCH_DISTANCE: usize = 6;

#[derive(Default)]
pub(crate) struct RequestStore {
    slots: Vec<Option<PendingRequest>>,
    /// For each slot, how often it has been vacated.
    generations: Vec<u32>,
    vacant_indexes: Vec<u32>,
}

impl RequestStore {
    pub fn count_requests(&self) -> usize {
        self.slots.len() - self.vacant_indexes.len()
    }

    #[inline]
    pub fn insert_request(&mut self, request: PendingRequest) -> RequestHandle {
        let index = self.vacant_indexes.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.generations.push(0);
            self.slots.len() as u32 - 1
        });
        self.vacant_indexes.iter().nth_back(PREFETCH_DISTANCE).inspect(|&&index| self.prefetch_slot(index));
        self.slots[index as usize] = Some(request);
        RequestHandle { index, generation: self.generations[index as usize] }
    }

    pub fn is_pending(&self, handle: RequestHandle) -> bool {
        self.generations[handle.index as usize] == handle.generation
    }

    pub fn prefetch_request(&self, handle: RequestHandle) {
        self.prefetch_slot(handle.index);
    }

    fn prefetch_slot(&self, index: u32) {
        let slot = self.slots.as_ptr().wrapping_add(index as usize);
        for offset in (0..size_of::<PendingRequest>() + CACHE_LINE_BYTES).step_by(CACHE_LINE_BYTES) {
            prefetch_address(slot.wrapping_byte_add(offset));
        }
    }

    #[inline]
    pub fn remove_request(&mut self, handle: RequestHandle) -> PendingRequest {
        self.generations[handle.index as usize] = handle.generation.wrapping_add(1);
        self.vacant_indexes.push(handle.index);
        self.slots[handle.index as usize].take().expect("the handle is pending")
    }

    pub fn remove_all(&mut self) -> Vec<PendingRequest> {
        let slots = (0..).zip(&self.slots).zip(&self.generations).filter(|((_, slot), _)| slot.is_some());
        let handles =
            Vec::from_iter(slots.map(|((index, _), &generation)| RequestHandle { index, generation }));
        handles.into_iter().map(|handle| self.remove_request(handle)).collect()
    }
}

impl std::ops::Index<RequestHandle> for RequestStore {
    type Output = PendingRequest;

    fn index(&self, handle: RequestHandle) -> &PendingRequest {
        self.slots[handle.index as usize].as_ref().expect("the handle is pending")
    }
}

impl std::ops::IndexMut<RequestHandle> for RequestStore {
    fn index_mut(&mut self, handle: RequestHandle) -> &mut PendingRequest {
        self.slots[handle.index as usize].as_mut().expect("the handle is pending")
    }
}
