//! A leader that receives more than it can certify in one poll. The group polls once per millisecond.

use folkring_book::Revision;
use folkring_test_support::candidates::encode_post;
use folkring_wire::credit::{Baseline, Demand};
use folkring_wire::{Message, Settings};

use super::group::{Group, build_settings};

const BATCH_COUNT: usize = 40;
const CANDIDATES_PER_BATCH: usize = 16_384;

/// Gives the leader all batches at once. Each is the work of one poll, and none of its candidates commits.
/// The proxy has more writes than credits, and reports that no role is busy.
fn flood_leader(certify_timeout_ms: u64) -> Group {
    let mut group = Group::start(3, Settings { certify_timeout_ms, ..build_settings() });
    let post = encode_post(0, 0, Revision(1 << 40));
    for _ in 0..BATCH_COUNT {
        let mut message = group.build_certify(0, post.repeat(CANDIDATES_PER_BATCH));
        if let Message::Certify { demand, .. } = &mut message {
            let baseline = Baseline { max_weight_per_s: None, weight_per_s: 100_000, latency_us: 10_000 };
            *demand = Demand { weight: 1_000_000, baseline, ..Demand::default() };
        }
        group.send_message(0, message);
    }
    group
}

/// Returns the sequence numbers of the batches with verdicts, and of the refused ones.
fn list_replies(group: &Group) -> [Vec<u64>; 2] {
    let mut sequences = [Vec::new(), Vec::new()];
    for reply in &group.replies {
        match reply {
            Message::Verdicts(batch) => sequences[0].push(batch.name.sequence),
            Message::CertifyRefused(name) => sequences[1].push(name.sequence),
            _ => {}
        }
    }
    sequences
}

#[test]
fn flooded_leader_commits_between_its_batches_and_answers_all_in_order() {
    let mut group = flood_leader(1_000);
    group.run_until(100, |group| !list_replies(group)[0].is_empty());
    let early_count = group.count_events("sequencer_candidates");
    group.run_for(200);
    assert!(early_count < group.count_events("sequencer_candidates") / 2);
    let [certified, refused] = list_replies(&group);
    assert!(certified.len() == BATCH_COUNT && certified.is_sorted() && refused.is_empty());
}

#[test]
fn batch_that_waits_for_a_quarter_of_its_timeout_is_refused_without_being_certified() {
    let mut group = flood_leader(40);
    group.run_for(200);
    let [certified, refused] = list_replies(&group);
    assert_eq!((certified.len(), refused.len()), (10, BATCH_COUNT - 10));
    assert_eq!(group.count_events("sequencer_candidates"), 10 * CANDIDATES_PER_BATCH as u64);
    assert!(group.post_offer(0, 0).is_some() && group.get_revision(0) == Revision(1));
}

#[test]
fn queue_of_more_than_30_ms_counts_as_saturation_before_the_measured_load_does() {
    let mut group = flood_leader(1_000);
    group.run_for(200);
    let limits = Vec::from_iter(group.replies.iter().filter_map(|reply| match reply {
        Message::Verdicts(batch) => Some(batch.grant?.baseline.max_weight_per_s),
        _ => None,
    }));
    assert_eq!((limits[10], limits[BATCH_COUNT - 1]), (None, Some(75_000)), "{limits:?}");
}
