//! Runs seeds and summarizes their failures and the branches that they reached.

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Mutex,
};

use clap::ValueEnum;
use folkring_topology::has_planned_width;
use folkring_wire::query::ScanTable;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};

use crate::{
    FaultKind, LayoutKind, MILLISECOND, Random, SECOND, Simulation, SimulationConfig, VersionKind,
    cluster::add_counters, faults::FaultInjector, upgrade::RollingUpgrade, width::select_layout,
};

#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    pub is_traced: bool,
    /// The kinds from which a seed selects. Empty means all.
    pub included_faults: Vec<FaultKind>,
    /// Faults of these kinds are skipped, which helps to isolate a failure.
    pub excluded_faults: Vec<FaultKind>,
    /// Replaces the random cluster with the production topology of this size.
    pub machine_count: Option<usize>,
    pub layout: LayoutKind,
    pub versions: VersionKind,
}

#[derive(Debug)]
pub struct SeedFailure {
    pub seed: u64,
    pub message: String,
}

#[derive(Debug, Default)]
pub struct Summary {
    pub seed_count: u64,
    pub failures: Vec<SeedFailure>,
    /// The sum of each counter over the seeds that passed.
    pub counters: BTreeMap<&'static str, u64>,
    /// For each counter, the number of seeds in which it was not zero.
    pub reaching_seed_counts: BTreeMap<&'static str, u64>,
}

/// Runs one random simulation and returns its counters.
///
/// # Panics
/// If a check fails or a node panics.
pub fn run_seed(seed: u64, options: &RunOptions) -> BTreeMap<&'static str, u64> {
    let random = &mut Random::seed_from_u64(seed);
    let mut config = SimulationConfig { is_traced: options.is_traced, ..SimulationConfig::generate(random) };
    if let Some(machine_count) = options.machine_count {
        (config.machine_count, config.topology) = (machine_count, Default::default());
    }
    let changes_layout = select_layout(&mut config, options.layout);
    let mut upgrade = RollingUpgrade::select(&mut config, options.versions);
    // A few kinds at a high rate reach deeper states than all kinds at once.
    let kind_count = random.random_range(1..=6);
    let candidates = if options.included_faults.is_empty() {
        FaultKind::value_variants()
    } else {
        &options.included_faults
    };
    let fault_kinds: Vec<FaultKind> = candidates.sample(random, kind_count).copied().collect();
    config.has_archive = fault_kinds.contains(&FaultKind::ArchiveOutage) || random.random_bool(0.4);
    config.settings.local_history_bytes = [1, 3_000, 20_000][random.random_range(0..3)];
    config.settings.id_filter_bytes = [0, 100, 10_000][random.random_range(0..3)];
    if options.is_traced {
        println!("{config:?}\n{fault_kinds:?}");
    }
    let mut simulation = Simulation::new(config);
    simulation.clients.retry_policy.attempt_timeout_us = random.random_range(200 * MILLISECOND..3 * SECOND);
    simulation.clients.retry_policy.request_timeout_us = random.random_range(0..5 * SECOND);
    if random.random_bool(0.9) {
        simulation.wait_until_healthy();
    }
    if changes_layout {
        simulation.request_random_width();
    }
    run_with_faults(&mut simulation, random, &fault_kinds, upgrade.as_mut(), options);
    if let Some(upgrade) = &mut upgrade {
        upgrade.complete_finalization(&mut simulation);
    }
    if random.random_bool(0.3) {
        require_progress_without_one_machine(&mut simulation);
    }
    if !has_planned_width(&simulation.cluster.map) {
        simulation.recover_cluster();
        simulation.wait_until("the layout has the planned width", |simulation| {
            simulation.run_workload(1, 100 * MILLISECOND);
            has_planned_width(&simulation.cluster.map)
        });
    }
    simulation.recover_and_verify();
    let cluster = &simulation.cluster;
    let transactions = &cluster.log.transactions;
    let mut counters = cluster.collect_counters();
    counters.extend([
        ("simulated_events", cluster.event_count),
        ("simulated_milliseconds", cluster.now / MILLISECOND),
        ("simulated_transactions", transactions.len() as u64),
        (
            "simulated_loops",
            transactions.iter().filter(|transaction| transaction.receipt.is_some()).count() as u64,
        ),
    ]);
    counters
}

fn run_with_faults(
    simulation: &mut Simulation,
    random: &mut Random,
    fault_kinds: &[FaultKind],
    mut upgrade: Option<&mut RollingUpgrade>,
    options: &RunOptions,
) {
    let mut injector = FaultInjector::default();
    let fault_probability = random.random_range(0.02..0.2);
    let maximum_interval = random.random_range(10 * MILLISECOND..200 * MILLISECOND);
    let step_count = if random.random_bool(0.05) { 600 } else { random.random_range(40..160) };
    for _ in 0..step_count {
        let request_count =
            if random.random_bool(0.1) { random.random_range(5..30) } else { random.random_range(1..3) };
        simulation.run_workload(request_count, random.random_range(0..500));
        // A fault shortly after a request interrupts that request at a random stage.
        simulation.run_for(random.random_range(0..4 * MILLISECOND));
        if random.random_bool(fault_probability)
            && let Some(kind) =
                fault_kinds.choose(random).filter(|kind| !options.excluded_faults.contains(kind))
            && (*kind, options.layout) != (FaultKind::LayoutChange, LayoutKind::Inline)
        {
            injector.inject_fault(simulation, *kind);
            simulation.cluster.count_event("simulated_faults");
        }
        if let Some(upgrade) = &mut upgrade {
            upgrade.run_step(simulation);
        }
        simulation.run_for(random.random_range(0..maximum_interval));
        injector.run_due_repairs(&mut simulation.cluster);
    }
}

/// Faults that end can hide a cluster that waits for them to end.
fn require_progress_without_one_machine(simulation: &mut Simulation) {
    simulation.recover_cluster();
    simulation.wait_until_healthy();
    let broken_machine = FaultInjector::default().inject_lasting_fault(&mut simulation.cluster);
    simulation.cluster.count_event("simulated_lasting_faults");
    simulation.clients.retry_policy.attempt_timeout_us = SECOND;
    simulation.run_workload(30, 50 * MILLISECOND);
    match simulation.try_post_offers(simulation.cluster.map.shards.len()) {
        Ok(_) => simulation.wait_for_scan(ScanTable::Offers),
        // Earlier corruption can be found only now. The operator must then repair the machine, as the caller does.
        Err(_) if simulation.cluster.has_two_faulty_sequencers(broken_machine) => {
            simulation.cluster.count_event("simulated_double_faults");
        }
        Err(message) => panic!("{message}"),
    }
}

/// Runs `seeds` on `thread_count` threads. A failing seed does not stop the others.
pub fn run_seeds(
    seeds: impl Iterator<Item = u64> + Send,
    thread_count: usize,
    options: &RunOptions,
) -> Summary {
    let state = Mutex::new((seeds, Summary::default()));
    let lock_state = || state.lock().expect("no thread panics while it holds the lock");
    let run_remaining_seeds = || {
        loop {
            let Some(seed) = lock_state().0.next() else { return };
            let result = catch_unwind(AssertUnwindSafe(|| run_seed(seed, options)));
            let summary = &mut lock_state().1;
            summary.seed_count += 1;
            match result {
                Ok(mut counters) => {
                    add_counters(&mut summary.counters, &counters);
                    counters.values_mut().for_each(|value| *value = u64::from(*value > 0));
                    add_counters(&mut summary.reaching_seed_counts, &counters);
                }
                Err(payload) => {
                    let text = payload.downcast_ref::<&str>().map(|text| text.to_string());
                    let message =
                        text.or_else(|| payload.downcast_ref::<String>().cloned()).unwrap_or_default();
                    summary.failures.push(SeedFailure { seed, message });
                }
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_remaining_seeds))));
    let mut summary = std::mem::take(&mut lock_state().1);
    summary.failures.sort_by_key(|failure| failure.seed);
    summary
}

impl SeedFailure {
    pub fn format_replay_command(&self) -> String {
        format!("cargo run --profile simulation -p folkring-sim -- replay {}", self.seed)
    }
}
