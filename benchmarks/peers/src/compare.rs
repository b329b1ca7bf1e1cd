//! Measures the systems in turn, round after round, so that background load affects them alike.
//!
//! Each measurement is a process of its own with a fresh cluster: `folkring bench` or this program's `bench`,
//! with the same arguments and the same JSON report.

use std::fs::File;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use folkring_bench::Workload;
use serde_json::Value;

use crate::plot::draw_plot;
use crate::results::{Mode, Point, SystemName, choose_next_rate, format_summary, select_series};

const LATENCY_SERIES: [&str; 6] = ["cleared", "rejected", "post", "edit", "reduce", "cancel"];

#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct Arguments {
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    /// The `folkring` executable
    #[arg(long, value_name = "FILE")]
    folkring: PathBuf,
    /// Further arguments of `folkring bench` for folkring-tuned. The default suits replicas that share one disk.
    #[arg(long, allow_hyphen_values = true, default_value = "--shards=2")]
    tuned_arguments: String,
    /// The directory with the peers' server programs
    #[arg(long, value_name = "DIR")]
    program_directory: PathBuf,
    /// Receives results.csv and latency.svg. An existing results.csv is continued.
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "folkring,folkring-tuned,postgresql,redis,etcd,serial,two-phase"
    )]
    systems: Vec<SystemName>,
    #[arg(long, value_delimiter = ',', default_value = "batched,unbatched")]
    modes: Vec<Mode>,
    /// Measurements of each system in each mode
    #[arg(long, default_value_t = 10)]
    round_count: usize,
    /// Measure this many requests/s instead of searching
    #[arg(long)]
    rate: Option<u64>,
    /// The book holds as many offers as requests arrive in this time, so that it turns over alike at any rate
    #[arg(long, default_value_t = 3.0)]
    book_size_s: f64,
    #[arg(long, default_value_t = 10.0)]
    duration_s: f64,
    /// More loops clear in the first seconds, which leaves a backlog near saturation
    #[arg(long, default_value_t = 4.0)]
    warmup_s: f64,
}

pub fn run_comparison(arguments: &Arguments) -> Result<()> {
    let Arguments { output_directory, systems, modes, .. } = arguments;
    std::fs::create_dir_all(output_directory)?;
    let results_path = output_directory.join("results.csv");
    let file = File::options().create(true).append(true).open(&results_path)?;
    let mut points: Vec<Point> =
        csv::Reader::from_path(&results_path)?.deserialize().collect::<Result<_, _>>()?;
    let mut writer = csv::WriterBuilder::new().has_headers(points.is_empty()).from_writer(file);
    for &mode in std::iter::repeat_n(modes, arguments.round_count).flatten() {
        for &system in systems {
            let rate = arguments.rate.or(choose_next_rate(&select_series(&points, system, mode)));
            let point =
                measure_point(arguments, system, mode, rate.unwrap_or(get_initial_rate(system, mode)))?;
            eprintln!("{point:?}");
            writer.serialize(point)?;
            writer.flush()?;
            points.push(point);
        }
    }
    draw_plot(&output_directory.join("latency.svg"), &points, systems, modes)?;
    print!("{}", format_summary(&points, systems, modes));
    Ok(())
}

/// Affects only how many rounds the search needs.
fn get_initial_rate(system: SystemName, mode: Mode) -> u64 {
    let [batched, unbatched] = match system {
        SystemName::Folkring | SystemName::FolkringTuned => [400_000, 400_000],
        SystemName::Postgresql => [125_000, 22_000],
        SystemName::Redis => [65_000, 28_000],
        SystemName::Etcd => [27_000, 12_000],
        SystemName::Serial => [450_000, 400_000],
        SystemName::TwoPhase => [350_000, 300_000],
    };
    if mode == Mode::Batched { batched } else { unbatched }
}

fn create_command(arguments: &Arguments, system: SystemName, mode: Mode, rate: u64) -> Result<Command> {
    let base_rate = Workload::load(&arguments.workload, &[])?.get_requests_per_s();
    let offer_count = (base_rate * arguments.book_size_s) as u64;
    let is_folkring = matches!(system, SystemName::Folkring | SystemName::FolkringTuned);
    let is_rival = matches!(system, SystemName::Serial | SystemName::TwoPhase);
    let mut command = Command::new(match system {
        _ if is_folkring => arguments.folkring.clone(),
        _ if is_rival => std::env::current_exe()?.with_file_name("folkring-rivals"),
        _ => std::env::current_exe()?,
    });
    command.arg("bench");
    if !is_folkring {
        command.arg(system.get_title().to_lowercase());
        if !is_rival {
            command.arg("--program-directory").arg(&arguments.program_directory);
        }
    }
    // The comparison does not use the ideal ratio, so any ideal rate avoids the reference run.
    command.arg(&arguments.workload).args(["--json", "--quiet", "--feed-count=1", "--ideal-cleared-per-s=1"]);
    // The generator shares its cores with the servers, so it uses a cheaper interval than by default.
    command.args(["--override=bursts=[]", "--send-interval-us=1000"]).args([
        format!("--override=book.offer_count={offer_count}"),
        format!("--override=book.member_count={}", offer_count / 2),
        format!("--scale={}", rate as f64 / base_rate),
        format!("--duration-s={}", arguments.duration_s),
        format!("--warmup-s={}", arguments.warmup_s),
    ]);
    match system {
        SystemName::FolkringTuned => command.args(arguments.tuned_arguments.split_whitespace()),
        _ => command.args(is_rival.then_some("--shard-count=3")),
    };
    // The peers get the load of all traders and fleets through one pool of connections too.
    command.args(is_folkring.then_some("--shared-clients"));
    command.args((mode == Mode::Unbatched).then_some("--max-batch-size=1"));
    Ok(command)
}

/// A violation ends the comparison. Any other failure of the run, such as a timeout under overload, is a miss.
fn measure_point(arguments: &Arguments, system: SystemName, mode: Mode, target_per_s: u64) -> Result<Point> {
    let mut command = create_command(arguments, system, mode, target_per_s)?;
    let output =
        command.stderr(Stdio::inherit()).output().with_context(|| format!("cannot start {command:?}"))?;
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    let check = &report["check"];
    ensure!(check.is_null() || check["violation_count"] == 0, "{command:?} gave wrong answers: {check:#}");
    if check["unverified_count"] != 0 {
        eprintln!("{command:?} gave no verified result: {}", check["unverified"]);
        return Ok(Point::from_failure(system, mode, target_per_s));
    }
    let get_number = |pointer: &str| report.pointer(pointer).and_then(Value::as_f64).unwrap_or(f64::NAN);
    let round_number = |value: f64, factor: f64| (value * factor).round() / factor;
    let latencies_ms = LATENCY_SERIES.map(|series| get_number(&format!("/latency_ms/{series}/p99")));
    Ok(Point {
        system,
        mode,
        target_per_s,
        requests_per_s: (get_number("/proposals_per_s") + get_number("/trader_operations_per_s")) as u64,
        cleared_per_s: get_number("/cleared_per_s") as u64,
        p99_ms: round_number(latencies_ms.into_iter().fold(f64::NAN, f64::max), 10.0),
        clear_efficiency: round_number(get_number("/efficiency/overall/efficiency"), 1000.0),
        cpu_s_per_million: round_number(get_number("/servers/cpu_s_per_million_requests"), 10.0),
    })
}
