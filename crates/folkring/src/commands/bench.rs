//! `folkring bench`

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use folkring_bench::cluster::{ApiOptions, ClusterMachines, ClusterSystem};
use folkring_bench::{Report, RunOptions, ScaleSearch, Servers, Workload, run_benchmark, run_reference};
use folkring_deployment::local::{
    DEFAULT_MACHINE_COUNT, DEFAULT_SHARD_COUNT, LocalCluster, LocalClusterOptions,
};
use folkring_node::run_outside_reserved_cores;

use super::cluster::WidthOptions;
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    /// A workload file; see benchmarks/workloads
    workload: PathBuf,
    /// Override a key of the workload, such as hot_set.zipf_exponent=1.2 or bursts.0.start_s=5
    #[arg(long = "override", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Also write the report, with plots, to this HTML file
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Also write the report to this JSON file
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Print one row for each measured second
    #[arg(long)]
    timeline: bool,
    /// Search for the highest passing scale, starting at --scale, on a new temporary cluster for each run
    #[arg(long, conflicts_with_all = ["coordinator", "ideal_cleared_per_s"])]
    find_max_scale: bool,
    /// Run only the serial in-memory reference, in virtual time, and print its rates
    #[arg(long, conflicts_with_all = ["find_max_scale", "html", "output", "history"])]
    reference: bool,
    #[command(flatten)]
    run: RunOptions,
    #[command(flatten)]
    api: ApiOptions,
    /// Ask the program that listens on this Unix socket to inject the faults, as benchmarks/multi_host.py does
    #[arg(
        long,
        value_name = "PATH",
        conflicts_with = "external_faults",
        help_heading = "Several generators"
    )]
    fault_socket: Option<PathBuf>,
    /// Machines of the temporary cluster [default: 3]
    #[arg(long, help_heading = "Temporary cluster")]
    machines: Option<u32>,
    /// Shards of the temporary cluster [default: 8]
    #[arg(long, help_heading = "Temporary cluster")]
    shards: Option<u32>,
    /// Override a setting of the temporary cluster
    #[arg(long = "set", value_name = "NAME=VALUE", help_heading = "Temporary cluster")]
    settings: Vec<String>,
    #[command(flatten, next_help_heading = "Temporary cluster")]
    width: WidthOptions,
}

/// The generator reads gigabytes at random, so huge pages save a tenth of its workers' time. The allocator reads this
/// option only when a process starts. The servers of a temporary cluster must not inherit it, because it costs memory.
fn restart_with_huge_pages() {
    const OPTION_NAME: &str = "MIMALLOC_ALLOW_THP";
    if std::env::var_os(OPTION_NAME).is_some() {
        // SAFETY: the process has no other thread yet.
        unsafe { std::env::remove_var(OPTION_NAME) };
    } else if let Ok(executable) = std::env::current_exe() {
        // After a failure, this process continues without huge pages.
        let _ = std::process::Command::new(executable)
            .args(std::env::args_os().skip(1))
            .env(OPTION_NAME, "2")
            .exec();
    }
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    restart_with_huge_pages();
    let workload = Workload::load(&arguments.workload, &arguments.overrides)?;
    let Arguments { find_max_scale, machines, shards, ref settings, .. } = arguments;
    anyhow::ensure!(
        !globals.is_cluster_named()
            || !(find_max_scale
                || machines.or(shards).is_some()
                || !settings.is_empty()
                || arguments.width.build_plan() != Default::default()),
        "--find-max-scale, --machines, --shards, --stripes, --cache-partitions and --set need a temporary cluster; omit --directory and --endpoint"
    );
    anyhow::ensure!(
        arguments.fault_socket.is_none() || globals.directory.is_some(),
        "--fault-socket needs --directory"
    );
    if arguments.reference {
        let rates = run_reference(&workload, &arguments.run)?;
        let notes = rates.compare_with_expected(&workload.expected, arguments.run.scale);
        return globals.print_result(&rates, || format!("{rates}\n{}", notes.join("\n")));
    }
    // An unwritable path must fail before the run, not after it.
    for path in arguments.html.iter().chain(&arguments.output) {
        std::fs::File::options()
            .create(true)
            .append(true)
            .open(path)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let run_at_scale = |scale| run_on_cluster(&arguments, &workload, scale, globals);
    let passed = if find_max_scale {
        let search = ScaleSearch::run(arguments.run.scale, run_at_scale)?;
        search.get_best_run().map(|report| write_files(&arguments, report)).transpose()?;
        globals.print_result(&search, || search.to_string())?;
        search.highest_passing_scale.is_some()
    } else {
        let report = run_at_scale(arguments.run.scale)?;
        if arguments.run.generator_index > 0 {
            return globals.print_result(&report.rates, || "sent the results to generator 0".to_owned());
        }
        write_files(&arguments, &report)?;
        let timeline = if arguments.timeline { report.format_timeline() } else { String::new() };
        globals.print_result(&report, || format!("{timeline}{report}"))?;
        report.passed
    };
    if passed { Ok(()) } else { Err(crate::ReportedFailure.into()) }
}

fn run_on_cluster(
    arguments: &Arguments,
    workload: &Workload,
    scale: f64,
    globals: &Globals,
) -> Result<Report> {
    let is_temporary = !globals.is_cluster_named();
    let options = RunOptions {
        scale,
        max_batch_size: if arguments.api.http { 1 } else { arguments.run.max_batch_size },
        exclusive: arguments.run.exclusive || is_temporary,
        ..arguments.run.clone()
    };
    let has_faults = !options.resolve_workload(workload)?.faults.is_empty();
    let (access, machines) = if is_temporary {
        anyhow::ensure!(options.generator_count == 1, "several generators need --directory or --endpoint");
        let cluster = LocalCluster::start_temporary(&LocalClusterOptions {
            machine_count: arguments.machines.unwrap_or(DEFAULT_MACHINE_COUNT),
            shard_count: arguments.shards.unwrap_or(DEFAULT_SHARD_COUNT),
            wide_plan: arguments.width.build_plan(),
            settings: arguments.settings.clone(),
            fault_injection: has_faults,
            ..LocalClusterOptions::default()
        })?;
        (cluster.get_access()?, Some(ClusterMachines::from_local(cluster)?))
    } else {
        let directory = globals.directory.is_some().then(|| globals.get_cluster_directory());
        let machines = directory.map(ClusterMachines::open).transpose()?;
        (
            globals.resolve_access()?,
            machines.map(|machines| machines.with_fault_socket(arguments.fault_socket.clone())),
        )
    };
    let directory = machines.as_ref().map(|machines| machines.directory().clone());
    let map = directory.as_ref().map(|directory| directory.read_map()).transpose()?.unwrap_or_default();
    run_outside_reserved_cores(&map, || {
        let system = ClusterSystem::connect(access, directory, workload, &options, arguments.api)?;
        let servers = machines.map(|machines| Arc::new(machines) as Arc<dyn Servers>);
        run_benchmark(workload, &options, Arc::new(system), servers)
    })
}

fn write_files(arguments: &Arguments, report: &Report) -> Result<()> {
    for (path, contents) in
        [(&arguments.html, report.render_html()), (&arguments.output, serde_json::to_string(report)?)]
    {
        if let Some(path) = path {
            std::fs::write(path, contents).with_context(|| format!("cannot write {}", path.display()))?;
        }
    }
    Ok(())
}
