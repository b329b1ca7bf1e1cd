//! Writes that wait behind each other on a slow link.

use folkring_client_core::retry::RetryPolicy;
use folkring_client_core::selection::GatewaySelector;
use folkring_client_core::writes::{Route, WriteScheduler};

#[test]
#[should_panic(expected = "a queued write timed out")]
fn known_issue_queued_write_times_out_while_the_earlier_ones_still_commit() {
    let selector = GatewaySelector::new(0, vec![0], Vec::new(), 1);
    let mut scheduler = WriteScheduler::new(selector, RetryPolicy::default(), 1, 200, 1);
    let tags = Vec::from_iter((0..51).map(|now_us| {
        scheduler.submit_write((), Route::Usual, now_us);
        scheduler.poll_batch(now_us).unwrap().tags[0]
    }));
    for (step, &tag) in (1..).zip(&tags[..50]) {
        assert!(scheduler.handle_verdict(0, tag, true, step * 100_000).is_some());
        assert_eq!(scheduler.poll_timeouts(step * 100_000), [], "a queued write timed out at step {step}");
    }
    assert_eq!(scheduler.poll_timeouts(6_000_000), [(0, tags[50])]);
}
