//! Collects the encoded results of each write stream in the event loop.
//!
//! All results that a stream gets at one time cross to its thread as one list, so they cause one wakeup and one packet.

use folkring_api::stream_codec::append_tagged_result;
use folkring_api::v1;
use folkring_book::WriteResult;
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::fleets::Fleet;
use crate::result_queue::{ResultList, ResultSender};

/// A list of this size is sent at once. It must leave a gRPC message well below the clients' limit.
const MAX_LIST_BYTES: usize = 256 << 10;
/// An outbox keeps at most this capacity between lists.
const MAX_RETAINED_BYTES: usize = 32 << 10;

struct Outbox {
    sender: ResultSender,
    results: ResultList,
    /// The writes without a result. An outbox closes after the last one, because its sender keeps the stream open.
    pending_count: usize,
    is_listed: bool,
}

impl Outbox {
    fn send_results(&mut self) {
        if !self.results.is_empty() {
            // Another core has last read the new list's memory. One copy overlaps those cache misses.
            self.sender.send_results(self.results.clone());
            self.results.clear();
            self.results.shrink_to(MAX_RETAINED_BYTES);
        }
    }
}

#[derive(Default)]
pub struct Outboxes {
    outboxes: Slab<Outbox>,
    /// By [`ResultSender::get_queue_id`].
    keys: FxHashMap<usize, usize>,
    /// The outboxes that have received a result since the last [`Self::send_results`].
    listed_keys: Vec<usize>,
}

impl Outboxes {
    /// Returns the key of the outbox, which expects `write_count` further results. That number must be positive.
    pub fn expect_results(&mut self, sender: ResultSender, write_count: usize) -> usize {
        let key = *self.keys.entry(sender.get_queue_id()).or_insert_with(|| {
            let results = Vec::with_capacity(1024);
            self.outboxes.insert(Outbox { sender, results, pending_count: 0, is_listed: false })
        });
        self.outboxes[key].pending_count += write_count;
        key
    }

    pub fn get_fleet(&self, key: usize) -> &Fleet {
        self.outboxes[key].sender.fleet()
    }

    #[inline]
    pub fn add_result(&mut self, key: usize, tag: u64, result: &WriteResult, stage_times: &[v1::StageTime]) {
        let outbox = &mut self.outboxes[key];
        append_tagged_result(&mut outbox.results, tag, result, stage_times);
        outbox.pending_count -= 1;
        if outbox.results.len() >= MAX_LIST_BYTES {
            outbox.send_results();
        }
        if !std::mem::replace(&mut outbox.is_listed, true) {
            self.listed_keys.push(key);
        }
    }

    pub fn send_results(&mut self) {
        for key in self.listed_keys.drain(..) {
            let outbox = &mut self.outboxes[key];
            outbox.send_results();
            outbox.is_listed = false;
            if outbox.pending_count == 0 {
                self.keys.remove(&self.outboxes.remove(key).sender.get_queue_id());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::Refusal;
    use futures::FutureExt;
    use prost::Message;

    use super::*;
    use crate::result_queue::create_result_queue;

    #[test]
    fn stream_gets_one_list_for_several_batches_and_ends_after_its_last_result() {
        let (mut outboxes, (sender, mut receiver)) =
            (Outboxes::default(), create_result_queue(Default::default()));
        let other_key = outboxes.expect_results(create_result_queue(Default::default()).0, 1);
        let keys = [outboxes.expect_results(sender.clone(), 1), outboxes.expect_results(sender, 2)];
        let result = WriteResult::Refused(Refusal::Overloaded);
        let mut receive_tags = || {
            let (mut lists, decode) =
                (Vec::new(), |list: &ResultList| v1::WriteResultBatch::decode(&list[..]));
            receiver.receive_results(&mut lists).now_or_never()?;
            let list_tags =
                |list| Vec::from_iter(decode(list).unwrap().results.iter().map(|result| result.tag));
            Some(Vec::from_iter(lists.iter().map(list_tags)))
        };
        for (key, tag) in [(keys[0], 1), (other_key, 2), (keys[1], 3)] {
            outboxes.add_result(key, tag, &result, &[]);
        }
        assert_eq!(receive_tags(), None);
        outboxes.send_results();
        assert_eq!([receive_tags(), receive_tags()], [Some(vec![vec![1, 3]]), None]);
        outboxes.add_result(keys[1], 4, &result, &[]);
        outboxes.send_results();
        assert_eq!([receive_tags(), receive_tags()], [Some(vec![vec![4]]), Some(vec![])]);
    }
}
