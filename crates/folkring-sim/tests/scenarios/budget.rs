//! The message budget: no machine's traffic may grow with the size of the cluster.

use folkring_sim::{BudgetRun, MILLISECOND, TrafficReport};

const MESSAGE_BUDGET: u64 = 4_000;
const BYTE_BUDGET: u64 = 100_000_000;

fn run_with_failures(machine_count: usize, scale: f64) {
    let verify_report = |report: &TrafficReport| {
        for load in report.loads.values() {
            assert!(load.messages_per_second <= MESSAGE_BUDGET, "{report}");
            assert!(load.bytes_per_second <= BYTE_BUDGET, "{report}");
        }
    };
    let mut run = BudgetRun::new(machine_count, scale);
    let report = run.measure_traffic(250 * MILLISECOND);
    assert!(report.transactions_per_second as f64 > 25_000.0 * scale, "{report}");
    verify_report(&report);
    run.crash_machines();
    verify_report(&run.measure_traffic(1_000 * MILLISECOND));
    run.simulation.recover_and_verify();
}

#[test]
fn traffic_is_bounded_on_a_hundred_machines() {
    run_with_failures(100, 1.0);
}

/// A full load takes minutes; `folkring-sim budget` runs it.
#[test]
fn traffic_is_bounded_on_a_thousand_machines() {
    run_with_failures(1_000, 0.1);
}
