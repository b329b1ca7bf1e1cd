//! Which worker runs which client.
//!
//! Fleets are numbered class by class. Consecutive fleets run on consecutive generators, and the client library
//! gives them consecutive gateways. With two generators of two workers, fleets 0 to 4 run on workers 0, 2, 1, 3, 0.

use std::ops::Range;

use crate::options::RunOptions;
use crate::system::Sender;
use crate::workload::Workload;

const MIN_TRADER_COUNT: usize = 32;

pub(crate) struct ClientLayout {
    /// The number of workers of all generators.
    worker_count: usize,
    generator_count: usize,
    traders_per_worker: usize,
    /// The fleets of each class.
    pub class_fleets: Vec<Range<usize>>,
}

impl ClientLayout {
    /// If the workload has far fewer fleets than there are workers, several fleets stand for each.
    pub fn new(workload: &Workload, options: &RunOptions, worker_count: usize) -> Self {
        let multiplier = (worker_count / workload.count_fleets().max(1)).max(1);
        let class_fleets = workload.fleet_classes.iter().scan(0, |end, class| {
            let start = std::mem::replace(end, *end + class.fleet_count * multiplier);
            Some(start..*end)
        });
        Self {
            worker_count,
            generator_count: options.generator_count,
            traders_per_worker: MIN_TRADER_COUNT.div_ceil(worker_count),
            class_fleets: class_fleets.collect(),
        }
    }

    pub fn find_worker(&self, fleet_index: usize) -> usize {
        let local_count = self.worker_count / self.generator_count;
        fleet_index % self.generator_count * local_count + fleet_index / self.generator_count % local_count
    }

    /// The position of a fleet among those of its worker.
    pub fn get_local_index(&self, fleet_index: usize) -> usize {
        fleet_index / self.worker_count
    }

    fn get_first_index(&self, worker_index: usize) -> usize {
        let local_count = self.worker_count / self.generator_count;
        worker_index / local_count + worker_index % local_count * self.generator_count
    }

    pub fn list_fleets(&self, worker_index: usize) -> impl Iterator<Item = usize> + use<> {
        let fleet_count = self.class_fleets.last().map_or(0, |fleets| fleets.end);
        (self.get_first_index(worker_index)..fleet_count).step_by(self.worker_count)
    }

    /// The client through which a worker sends the requests of `member_id`.
    pub fn find_trader(&self, worker_index: usize, member_id: u64) -> Sender {
        let local_index = member_id as usize % self.traders_per_worker;
        Sender::Trader((self.get_first_index(worker_index) + local_index * self.worker_count) as u32)
    }

    pub fn list_senders(&self, worker_index: usize) -> Vec<Sender> {
        let traders = (0..self.traders_per_worker).map(|index| self.find_trader(worker_index, index as u64));
        traders.chain(self.list_fleets(worker_index).map(|index| Sender::Fleet(index as u32))).collect()
    }
}
