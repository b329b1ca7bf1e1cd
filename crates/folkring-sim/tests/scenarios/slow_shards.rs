//! Shards whose history flushes limit their rate of writes.

use folkring_sim::{MILLISECOND, MessageFate, SECOND, SimulationConfig};
use folkring_wire::Message;

use crate::fixture::Fixture;

/// `recover_and_verify` repeats all unresolved writes at once, and requires a result for each within the client's timeout.
#[test]
fn burst_of_retried_writes_on_a_slow_shard_gets_results_in_time() {
    let mut config = SimulationConfig::new(0, 3, 1);
    config.maximum_disk_latency = 80 * MILLISECOND;
    (config.settings.shard_memtable_bytes, config.settings.shard_step_count) = (500, 2);
    let fixture = &mut Fixture::new(config);
    fixture.intercept_messages(MessageFate::Drop, |envelope| {
        matches!(envelope.message, Message::Validate { .. })
    });
    fixture.clients.retry_policy.request_timeout_us = 0;
    fixture.submit_expiring_offers(700, 1_000 * SECOND, 0);
    fixture.run_for(6 * SECOND);
    fixture.recover_and_verify();
}
