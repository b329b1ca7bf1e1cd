//! The message budget: no machine's traffic may grow with the size of the cluster.

use folkring_sim::{BudgetRun, MILLISECOND, TrafficReport};

const MAXIMUM_MESSAGES_PER_SECOND: u64 = 4_000;
const MAXIMUM_BYTES_PER_SECOND: u64 = 100_000_000;

fn assert_within_budget(report: &TrafficReport) {
    for load in report.loads.values() {
        assert!(load.messages_per_second <= MAXIMUM_MESSAGES_PER_SECOND, "{report}");
        assert!(load.bytes_per_second <= MAXIMUM_BYTES_PER_SECOND, "{report}");
    }
}

fn run_with_failures(machine_count: usize, scale: f64) {
    let mut run = BudgetRun::new(machine_count, scale);
    let report = run.measure_traffic(250 * MILLISECOND);
    assert!(report.transactions_per_second as f64 > 25_000.0 * scale, "{report}");
    assert_within_budget(&report);
    run.crash_machines();
    assert_within_budget(&run.measure_traffic(1_200 * MILLISECOND));
    run.simulation.recover_and_verify();
}

#[test]
fn hundred_machines_stay_within_the_budget() {
    run_with_failures(100, 1.0);
}

/// A full load takes minutes; `folkring-sim budget` runs it.
#[test]
fn thousand_machines_stay_within_the_budget() {
    run_with_failures(1_000, 0.1);
}
