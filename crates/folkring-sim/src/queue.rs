//! Events in time order. Events with equal times keep their insertion order.

use std::{cmp::Reverse, collections::BinaryHeap};

use crate::Microseconds;

pub struct EventQueue<T> {
    /// Time, insertion count and index into `events`.
    heap: BinaryHeap<Reverse<(Microseconds, u64, usize)>>,
    events: Vec<Option<T>>,
    free_indexes: Vec<usize>,
    insertion_count: u64,
}

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        Self { heap: BinaryHeap::new(), events: Vec::new(), free_indexes: Vec::new(), insertion_count: 0 }
    }
}

impl<T> EventQueue<T> {
    pub fn schedule_event(&mut self, time: Microseconds, event: T) {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[index] = Some(event);
        self.insertion_count += 1;
        self.heap.push(Reverse((time, self.insertion_count, index)));
    }

    /// Moves each event after `deadline` that satisfies `predicate` to that time. They keep their order.
    pub fn advance_events(&mut self, deadline: Microseconds, predicate: impl Fn(&T) -> bool) {
        for Reverse((time, insertion_count, index)) in
            std::mem::take(&mut self.heap).into_sorted_vec().into_iter().rev()
        {
            let key = if time > deadline && self.events[index].as_ref().is_some_and(&predicate) {
                self.insertion_count += 1;
                (deadline, self.insertion_count, index)
            } else {
                (time, insertion_count, index)
            };
            self.heap.push(Reverse(key));
        }
    }

    pub fn get_next_time(&self) -> Microseconds {
        self.heap.peek().map_or(Microseconds::MAX, |Reverse((time, ..))| *time)
    }

    pub fn take_next_event(&mut self) -> Option<T> {
        let Reverse((.., index)) = self.heap.pop()?;
        self.free_indexes.push(index);
        self.events[index].take()
    }
}
