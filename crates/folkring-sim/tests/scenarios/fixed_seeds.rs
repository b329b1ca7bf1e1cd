//! Random runs with fixed seeds.

use folkring_sim::{RunOptions, run_seed, run_seeds};

#[test]
fn fixed_seeds_pass_and_reach_the_recovery_branches() {
    let summary = run_seeds(0..150, 2, &RunOptions::default());
    if let Some(failure) = summary.failures.first() {
        panic!("{}\nreplay with: {}", failure.message, failure.format_replay_command());
    }
    for name in ["simulated_loops"] {
        assert!(summary.counters.get(name).is_some_and(|count| *count > 0), "no seed reached {name}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(
            run_seed(seed, &RunOptions::default()),
            run_seed(seed, &RunOptions::default()),
            "seed {seed}"
        );
    }
}
