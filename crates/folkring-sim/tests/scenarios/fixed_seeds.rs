//! Random runs with fixed seeds.

use folkring_sim::{FaultKind, LayoutKind, RunOptions, run_seed, run_seeds};

const RECOVERY_BRANCHES: &[&str] = &[
    "controller_map_changes",
    "gateway_overdue_resends",
    "gateway_proxy_switches",
    "gateway_slow_path_switches",
    "gateway_stale_filtered",
    "log_server_refilled_bodies",
    "machine_log_rewrites",
    "machine_log_suffixes_dropped",
    "proxy_abandoned_batches",
    "proxy_lagging_validations",
    "sequencer_corrupt_log_erased",
    "sequencer_log_generations_started",
    "sequencer_log_truncations",
    "sequencer_membership_changes",
    "sequencer_snapshots_installed",
    "shard_checkpoints",
    "shard_corrupt_at_start",
    "shard_history_compactions",
    "shard_rebuilds",
    "shard_slots_imported",
    "simulated_layout_changes",
    "simulated_loops",
    "stream_gap_detected",
    "stream_slow_source_switches",
];

#[test]
fn fixed_seeds_pass_and_reach_the_recovery_branches() {
    let mut rare_branches = Vec::from_iter(RECOVERY_BRANCHES.iter().map(|&name| (name, 0)));
    // Each branch must occur in one seed of 100. The rarest occurs in three, so the first 100 can miss it by chance.
    for seeds in std::iter::once(0..100).chain((100..500).step_by(10).map(|first| first..first + 10)) {
        let summary = run_seeds(seeds.clone(), 2, &RunOptions::default());
        if let Some(failure) = summary.failures.first() {
            panic!("{}\nreplay with: {}", failure.message, failure.format_replay_command());
        }
        rare_branches.retain_mut(|(name, seed_count)| {
            *seed_count += summary.reaching_seed_counts.get(name).unwrap_or(&0);
            *seed_count * 100 < seeds.end
        });
        if rare_branches.is_empty() {
            return;
        }
    }
    panic!("fewer than 1% of the seeds reached these branches: {rare_branches:?}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..3 {
        assert_eq!(
            run_seed(seed, &RunOptions::default()),
            run_seed(seed, &RunOptions::default()),
            "seed {seed}"
        );
    }
}

/// In both, the reference log has transactions beyond the last position that it has seen with an index of the lost log.
#[test]
fn reference_log_keeps_the_last_transactions_of_a_recovered_log() {
    let included_faults = vec![FaultKind::LostLog, FaultKind::SlotMove, FaultKind::Crash];
    let options = RunOptions { included_faults, layout: LayoutKind::Inline, ..RunOptions::default() };
    for seed in [91_000_084, 91_000_141] {
        assert!(run_seed(seed, &options)["sequencer_log_generations_started"] > 0);
    }
}
