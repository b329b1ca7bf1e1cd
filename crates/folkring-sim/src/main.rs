//! The simulator's command line.

use std::{collections::BTreeMap, num::NonZero, process::ExitCode, time::Instant};

use clap::{Parser, Subcommand};
use folkring_sim::{
    BudgetRun, FailoverOptions, FailureSignal, FaultKind, LayoutKind, MILLISECOND, RunOptions, SECOND,
    SeedFailure, Simulation, Summary, VersionKind, measure_failover, run_seed, run_seeds,
};

/// That of `folkring.toml`.
const ID_MISS_SHARE: f64 = 0.017;

/// Runs the cluster in a deterministic simulation with random faults.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The fault kinds from which each seed selects, separated by commas. The default is all.
    #[arg(long, global = true, value_delimiter = ',')]
    include: Vec<FaultKind>,
    /// Fault kinds to skip, separated by commas.
    #[arg(long, global = true, value_delimiter = ',')]
    exclude: Vec<FaultKind>,
    /// Uses the production topology of this size. By default a seed selects 3 to 59 machines, and other commands have 100.
    #[arg(long, global = true, value_parser = clap::value_parser!(u16).range(3..=2_000))]
    machines: Option<u16>,
    /// The layouts from which a seed selects.
    #[arg(long, global = true, value_enum, default_value_t)]
    layout: LayoutKind,
    /// The cluster versions from which a seed selects.
    #[arg(long, global = true, value_enum, default_value_t)]
    versions: VersionKind,
}

#[derive(Subcommand)]
enum Command {
    /// Runs a range of seeds, and groups the failures by message.
    Run {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1_000)]
        seed_count: u64,
        /// Starts no further seed after this time.
        #[arg(long)]
        duration_s: Option<u64>,
        /// The default is the number of cores.
        #[arg(long)]
        threads: Option<NonZero<usize>>,
        /// Prints each counter's total and the number of seeds that reached it.
        #[arg(long)]
        coverage: bool,
    },
    /// Runs one seed and prints every message, fault and client result.
    Replay { seed: u64 },
    /// Prints each role's traffic in a large cluster, before and after the leader and 5% of machines fail.
    Budget {
        #[arg(long, default_value_t = 1.0)]
        scale: f64,
        #[arg(long, default_value_t = 0)]
        seed: u64,
        /// Uses the layout that is derived for this scale, instead of an inline one.
        #[arg(long)]
        planned_scale: Option<u64>,
        /// The length of a tick. The default is 10, or 14 from 300 machines on.
        #[arg(long, value_parser = clap::value_parser!(u64).range(1..=100))]
        tick_ms: Option<u64>,
    },
    /// Prints the time of each stage of the recovery from the same failures.
    Failover {
        signal: FailureSignal,
        #[arg(long, default_value_t = 0.2)]
        scale: f64,
        #[arg(long, default_value_t = 20)]
        seed_count: u64,
        /// The time to open a connection, or to use one that was idle for 30 s.
        #[arg(long, default_value_t = 0)]
        connection_delay_ms: u16,
    },
}

fn print_failovers(options: FailoverOptions, seed_count: u64) {
    let (mut stage_times, mut counters) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for report in (0..seed_count).map(|seed| measure_failover(seed, options)) {
        for (stage, time) in report.stage_times {
            stage_times.entry(stage).or_default().push(time / MILLISECOND);
        }
        report.counters.into_iter().for_each(|(name, value)| counters.entry(name).or_default().push(value));
    }
    println!("{:28} {:>7} {:>7} {:>7} {:>7}", "", "minimum", "median", "maximum", "seeds");
    let stage_rows = stage_times.into_iter().map(|(stage, times)| (format!("{stage:?} (ms)"), times));
    for (name, mut values) in
        stage_rows.chain(counters.into_iter().map(|(name, values)| (name.into(), values)))
    {
        values.sort_unstable();
        let count = values.len();
        println!("{name:28} {:7} {:7} {:7} {count:7}", values[0], values[count / 2], values[count - 1]);
    }
}

fn print_failures(summary: &Summary) {
    let mut groups: BTreeMap<String, Vec<&SeedFailure>> = BTreeMap::new();
    for failure in &summary.failures {
        let first_line = failure.message.lines().next().unwrap_or_default();
        let pattern = first_line.chars().filter(|character| !character.is_ascii_digit()).take(220).collect();
        groups.entry(pattern).or_default().push(failure);
    }
    for failures in groups.values() {
        let seeds: Vec<u64> = failures.iter().take(8).map(|failure| failure.seed).collect();
        let first_line = failures[0].message.lines().next().unwrap_or_default();
        println!("{} failures, seeds {seeds:?}: {first_line:.400}", failures.len());
    }
    if let Some(failure) = summary.failures.first() {
        println!("replay with the same options: {}", failure.format_replay_command());
    }
}

fn main() -> ExitCode {
    let Arguments { command, include: included_faults, exclude: excluded_faults, machines, layout, versions } =
        Arguments::parse();
    let options = RunOptions {
        is_traced: false,
        included_faults,
        excluded_faults,
        layout,
        versions,
        machine_count: machines.map(usize::from),
    };
    let machine_count = options.machine_count.unwrap_or(100);
    match command {
        Command::Replay { seed } => {
            println!("passed: {:?}", run_seed(seed, &RunOptions { is_traced: true, ..options }));
            ExitCode::SUCCESS
        }
        Command::Failover { signal, scale, seed_count, connection_delay_ms } => {
            let connection_delay = u64::from(connection_delay_ms) * MILLISECOND;
            print_failovers(FailoverOptions { machine_count, scale, signal, connection_delay }, seed_count);
            ExitCode::SUCCESS
        }
        Command::Budget { scale, seed, planned_scale, tick_ms } => {
            let mut config = match planned_scale {
                Some(planned_scale) => BudgetRun::build_planned_config(machine_count, planned_scale),
                None => BudgetRun::build_config(machine_count),
            };
            config.seed = seed;
            tick_ms.inspect(|tick_ms| config.settings.batch_interval_us = tick_ms * MILLISECOND);
            let mut run = BudgetRun::from_simulation(Simulation::new(config), scale);
            if planned_scale.is_some() {
                run.id_miss_share = ID_MISS_SHARE;
                run.measure_traffic(SECOND / 4);
            }
            println!("steady state: {}", run.measure_traffic(SECOND));
            run.crash_machines();
            println!("first second after the failures: {}", run.measure_traffic(SECOND));
            println!("next second: {}", run.measure_traffic(SECOND));
            run.simulation.recover_and_verify();
            println!("the history has no violation");
            ExitCode::SUCCESS
        }
        Command::Run { first_seed, seed_count, duration_s, threads, coverage } => {
            if cfg!(panic = "abort") {
                eprintln!(
                    "this build aborts at the first failure without its seed; build with --profile simulation"
                );
                return ExitCode::FAILURE;
            }
            std::panic::set_hook(Box::new(|_| {}));
            let thread_count = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
            let start = Instant::now();
            let seeds = (first_seed..first_seed.saturating_add(seed_count))
                .take_while(|_| duration_s.is_none_or(|limit| start.elapsed().as_secs() < limit));
            let summary = run_seeds(seeds, thread_count, &options);
            for (name, total) in summary.counters.iter().filter(|_| coverage) {
                println!("{name:44} {total:>16} in {:>7} seeds", summary.reaching_seed_counts[name]);
            }
            print_failures(&summary);
            println!(
                "{} of {} seeds failed in {:.1?}",
                summary.failures.len(),
                summary.seed_count,
                start.elapsed()
            );
            ExitCode::from(u8::from(!summary.failures.is_empty()))
        }
    }
}
