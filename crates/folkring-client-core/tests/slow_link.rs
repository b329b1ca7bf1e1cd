//! Writes that wait behind each other on a slow link.

use folkring_client_core::retry::{AttemptFailure, RetryPolicy};
use folkring_client_core::selection::GatewaySelector;
use folkring_client_core::writes::{Route, WriteScheduler};

/// Sends 51 writes to gateway 0, each in a batch of its own, and returns their tags.
fn send_writes(gateways: Vec<usize>) -> (WriteScheduler<()>, Vec<u64>) {
    let selector = GatewaySelector::new(0, gateways, Vec::new(), 1);
    let mut scheduler = WriteScheduler::new(selector, RetryPolicy::default(), 100, 200, 1);
    let tags = Vec::from_iter((0..51).map(|now_us| {
        scheduler.submit_write((), Route::Usual, now_us);
        scheduler.poll_batch(now_us).unwrap().tags[0]
    }));
    (scheduler, tags)
}

#[test]
fn queued_write_is_not_repeated_while_the_earlier_ones_still_get_verdicts() {
    for is_commit in [true, false] {
        let (mut scheduler, tags) = send_writes(vec![0, 1]);
        for (now_us, &tag) in (100_000..).step_by(100_000).zip(&tags[..50]) {
            assert!(scheduler.handle_verdict(0, tag, is_commit, now_us).is_some());
            assert_eq!(scheduler.poll_timeouts(now_us), [], "a queued write timed out at {now_us} us");
            assert!(scheduler.poll_batch(now_us).is_none(), "a queued write was repeated at {now_us} us");
        }
        assert_eq!(scheduler.poll_timeouts(7_000_000), [(0, tags[50])]);
    }
}

#[test]
fn write_times_out_although_later_ones_get_verdicts() {
    let (mut scheduler, tags) = send_writes(vec![0]);
    for (now_us, &tag) in (100_000..=2_000_000).step_by(100_000).zip(&tags[1..]) {
        scheduler.handle_verdict(0, tag, true, now_us);
        scheduler.handle_partial_result(0, now_us);
        let expected = Vec::from_iter((now_us == 2_000_000).then_some((0, tags[0])));
        assert_eq!(scheduler.poll_timeouts(now_us), expected);
    }
}

#[test]
fn write_is_not_repeated_while_a_large_message_of_results_arrives() {
    let (mut scheduler, _) = send_writes(vec![0, 1]);
    for now_us in (100_000..5_000_000).step_by(100_000) {
        scheduler.handle_partial_result(0, now_us);
        assert_eq!(scheduler.poll_timeouts(now_us), []);
        assert!(scheduler.poll_batch(now_us).is_none(), "a write was repeated at {now_us} us");
    }
}

/// The time at which [`queue_writes`] returns. It exceeds the request timeout.
const QUEUE_END_US: u64 = 35_000_000;

/// Like [`send_writes`], and gateway 0 then delivers bytes until [`QUEUE_END_US`].
fn queue_writes(gateways: Vec<usize>) -> (WriteScheduler<()>, Vec<u64>) {
    let (mut scheduler, tags) = send_writes(gateways);
    for now_us in (100_000..=QUEUE_END_US).step_by(100_000) {
        scheduler.handle_partial_result(0, now_us);
        assert_eq!(scheduler.poll_timeouts(now_us), []);
    }
    (scheduler, tags)
}

#[test]
fn write_that_was_queued_for_the_request_timeout_is_retried_until_another_has_passed() {
    for fault in ["close", "refusal", "silence"] {
        for gateways in [vec![0], vec![0, 1]] {
            let (mut scheduler, tags) = queue_writes(gateways);
            let (failed_tags, failure) = match fault {
                "close" => (scheduler.handle_close(0, QUEUE_END_US), AttemptFailure::Unknown),
                "refusal" => (tags, AttemptFailure::Refused),
                _ => (Vec::new(), AttemptFailure::Unknown),
            };
            for tag in failed_tags {
                assert!(
                    scheduler.handle_failure(tag, failure, QUEUE_END_US).is_none(),
                    "no retry after a {fault}"
                );
            }
            for elapsed_us in (50_000..=32_000_000).step_by(50_000) {
                let now_us = QUEUE_END_US + elapsed_us;
                for (_, tag) in scheduler.poll_timeouts(now_us) {
                    let is_retried = scheduler.handle_failure(tag, AttemptFailure::Unknown, now_us).is_none();
                    assert!(
                        is_retried || elapsed_us > 27_000_000,
                        "no retry {elapsed_us} us after a {fault}"
                    );
                }
                while scheduler.poll_batch(now_us).is_some() {}
            }
            assert!(scheduler.is_empty(), "the retries after a {fault} outlast the request timeout");
        }
    }
}

fn assert_single_extension(failure: AttemptFailure) {
    let (mut scheduler, tags) = queue_writes(vec![0]);
    assert!(scheduler.handle_failure(tags[0], failure, QUEUE_END_US).is_none());
    let mut retried_tags = Vec::new();
    for now_us in (QUEUE_END_US..=2 * QUEUE_END_US).step_by(100_000) {
        scheduler.handle_partial_result(0, now_us);
        assert_eq!(scheduler.poll_timeouts(now_us), []);
        retried_tags.extend(scheduler.poll_batch(now_us).into_iter().flat_map(|batch| batch.tags));
    }
    assert!(scheduler.handle_failure(retried_tags[0], failure, 2 * QUEUE_END_US).is_some());
}

#[test]
fn slowly_delivered_refusals_extend_the_request_timeout_only_once() {
    assert_single_extension(AttemptFailure::Refused);
}

#[test]
fn slowly_delivered_unknown_results_extend_the_request_timeout_only_once() {
    assert_single_extension(AttemptFailure::Unknown);
}
