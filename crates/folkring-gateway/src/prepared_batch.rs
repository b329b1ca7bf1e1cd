//! Carries prepared writes from a connection's thread to the event loop in two allocations.
//!
//! A small block that one thread allocates and another frees costs each of them a transfer of cache lines between
//! cores, which no prefetch can hide. So the legs of all proposals travel in one array, and each thread
//! reuses one list for them. See `journal/large-machine-write-path.md`.

use folkring_book::limits::MAX_LEG_COUNT;
use folkring_book::store::prefetch_address;
use folkring_book::{Leg, Operation};
use folkring_wire::task::PreparedWrite;

const CACHE_LINE_BYTES: usize = 64;

/// Writes in order, each with a value of type `T`.
pub struct PreparedBatch<T> {
    /// Each write without its legs, its value, and its number of legs.
    writes: Vec<(PreparedWrite, T, usize)>,
    legs: Vec<Leg>,
}

impl<T> PreparedBatch<T> {
    pub fn with_capacity(write_count: usize) -> Self {
        Self { writes: Vec::with_capacity(write_count), legs: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.writes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// `spare_legs` receives the allocation of a proposal's legs.
    #[inline]
    pub fn push_write(&mut self, mut write: PreparedWrite, value: T, spare_legs: &mut Vec<Leg>) {
        let first_leg_index = self.legs.len();
        if let Operation::Propose(proposal) = &mut write.request.operation {
            if self.legs.is_empty() {
                self.legs.reserve(self.writes.capacity() * MAX_LEG_COUNT);
            }
            *spare_legs = std::mem::take(&mut proposal.legs);
            self.legs.append(spare_legs);
        }
        self.writes.push((write, value, self.legs.len() - first_leg_index));
    }

    /// The proposals lack their legs.
    pub(crate) fn list_writes(&self) -> impl Iterator<Item = &PreparedWrite> {
        self.writes.iter().map(|(write, ..)| write)
    }

    /// Starts loading the whole batch, and returns the legs of all its proposals.
    pub(crate) fn prefetch_contents(&self) -> &[Leg] {
        prefetch_slice(&self.legs);
        prefetch_slice(&self.writes);
        &self.legs
    }

    /// `spare_legs` is scratch space.
    #[inline]
    pub fn visit_writes(
        mut self,
        spare_legs: &mut Vec<Leg>,
        mut visit_write: impl FnMut(&PreparedWrite, &T),
    ) {
        let mut legs = &self.legs[..];
        for (write, value, leg_count) in &mut self.writes {
            spare_legs.clear();
            spare_legs
                .extend_from_slice(legs.split_off(..*leg_count).expect("each write has added its legs"));
            swap_legs(write, spare_legs);
            visit_write(write, value);
            swap_legs(write, spare_legs);
        }
    }
}

#[inline]
fn swap_legs(write: &mut PreparedWrite, legs: &mut Vec<Leg>) {
    if let Operation::Propose(proposal) = &mut write.request.operation {
        std::mem::swap(&mut proposal.legs, legs);
    }
}

fn prefetch_slice<T>(values: &[T]) {
    for offset in (0..size_of_val(values)).step_by(CACHE_LINE_BYTES) {
        prefetch_address(values.as_ptr().wrapping_byte_add(offset));
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::{MemberId, OfferId, Proposal, Revision, WriteRequest};

    use super::*;

    #[test]
    fn returns_each_write_with_its_own_legs_and_value() {
        let build_write = |leg_count: u64| {
            let build_leg = |index| Leg {
                offer_id: OfferId(100 * leg_count + index),
                version: Revision(1),
                quantity: 1,
                want_index: 0,
            };
            let operation = match leg_count {
                0 => Operation::CancelAll { member_id: MemberId(1) },
                _ => Operation::Propose(Proposal {
                    legs: (0..leg_count).map(build_leg).collect(),
                    ..Proposal::default()
                }),
            };
            let request = WriteRequest { subject: "fleet".into(), request_id: "a".into(), operation };
            (PreparedWrite::new(request, &mut Vec::new()).unwrap(), leg_count)
        };
        let (expected, mut batch) = ([0, 3, 8, 0, 5].map(build_write), PreparedBatch::with_capacity(1));
        expected.iter().for_each(|(write, value)| batch.push_write(write.clone(), *value, &mut Vec::new()));
        assert_eq!(batch.prefetch_contents().len(), 16);
        let mut visited = Vec::new();
        batch.visit_writes(&mut Vec::new(), |write, value| visited.push((write.clone(), *value)));
        assert_eq!(visited, expected);
    }
}
