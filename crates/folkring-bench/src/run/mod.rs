//! A run in real time: download the book, post what it lacks, apply the workload, read the final book, check
//! the history and merge the results of all generators.

mod connection;
mod coordination;
mod driver;
mod exchange;
mod fault_times;
mod faults;
mod host;
mod initial_book;
mod lag;
mod mesh;
mod results;
mod scheduling;
mod snapshots;
mod stages;
mod stall_observers;
mod subscriber;
#[cfg(test)]
mod tests;
mod workers;

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, Result};
use folkring_checker::{merge_summaries, summarize_files};
use tokio::runtime::Runtime;
use xxhash_rust::xxh3::xxh3_64;

use self::coordination::Generators;
use self::results::merge_results;
use self::stages::Stages;
use crate::generator::Context;
use crate::measurements::Series;
use crate::options::RunOptions;
use crate::reference::run_reference;
use crate::report::{Report, RunData};
use crate::servers::Servers;
use crate::system::System;
use crate::workload::Workload;

/// One worker thread is started for each of these base and peak request rates.
const BASE_REQUESTS_PER_WORKER_S: f64 = 45_000.0;
const PEAK_REQUESTS_PER_WORKER_S: f64 = 80_000.0;
/// The feed of this many requests of other generators costs a worker as much as `BASE_REQUESTS_PER_WORKER_S`.
const FOREIGN_REQUESTS_PER_WORKER_S: f64 = 2_500_000.0;
const MIN_FREE_SHARE: f64 = 0.25;
/// A client's message costs the generator as much as this many requests.
const REQUESTS_PER_MESSAGE: f64 = 5.0;
/// A larger machine often runs the servers too.
const MAX_SMALL_MACHINE_CORE_COUNT: usize = 8;
/// An estimate for the mean fleet of a busy run.
const MESSAGES_PER_FLEET_S: f64 = 150.0;
/// Up to this many servers, the number of workers is a multiple of their number.
const MAX_BALANCED_ENDPOINT_COUNT: usize = 4;
/// A reference run of a larger book uses this size, and its result is extrapolated.
const MAX_REFERENCE_OFFER_COUNT: f64 = 6e6;

/// Runs `workload` against `system` and blocks until the history is checked. Do not call it on a thread that
/// drives a Tokio runtime. Of several generators, only generator 0 returns the merged report.
pub fn run_benchmark(
    workload: &Workload,
    options: &RunOptions,
    system: Arc<dyn System>,
    servers: Option<Arc<dyn Servers>>,
) -> Result<Report> {
    let mut resolved = options.resolve_workload(workload)?;
    let generators = Generators::join(options, compute_fingerprint(&resolved, options)?)?;
    let servers = servers.filter(|_| options.generator_index == 0);
    let (generator_index, generator_count) = (generators.index, generators.participants.len());
    let notes = describe_omissions(workload, &resolved, options.generator_count - generator_count);
    let mut run_data = RunData { notes, ..RunData::default() };
    let has_local_herds = generator_count == 1 && !system.has_client_per_sender();
    let options = &RunOptions { generator_index, generator_count, has_local_herds, ..options.clone() };
    let has_faults =
        options.external_faults || servers.as_ref().is_some_and(|servers| servers.can_inject_faults());
    if generators.agree_on_maximum(has_faults.into())? == 0 && !resolved.faults.is_empty() {
        resolved.faults.clear();
        run_data.ignored_keys.push("faults".into());
    }

    let local_worker_count = choose_worker_count(&resolved, options, &*system);
    let worker_count = generators.agree_on_maximum(local_worker_count as u64)? as usize * generator_count;
    let context = Context::new(resolved, options.clone(), generators.clock.clone(), worker_count);
    let (history_path, _temporary_file) = select_history_path(options)?;
    let (schedule, result) = Stages::start(Arc::clone(&context), &generators, system, &history_path)?
        .run(servers.as_deref(), &mut run_data)?;
    run_data.actual_duration_s = Some(schedule.get_duration_s());
    merge_results(&context, &generators, &schedule, result, &mut run_data)?;
    check_history(options, &generators, &history_path, &mut run_data)?;
    if options.generator_index == 0 {
        run_data.ideal_cleared_per_s = find_ideal_rate(workload, options, &mut run_data.notes)?;
    }
    Ok(Report::new(&context, run_data))
}

/// Hashes the inputs that must be equal on all generators.
fn compute_fingerprint(workload: &Workload, options: &RunOptions) -> Result<u64> {
    let RunOptions { generator_count, want_count, feed_count, same_terms, max_replica_offers, .. } = options;
    let inputs = (workload, generator_count, want_count, feed_count, same_terms, max_replica_offers);
    Ok(xxh3_64(&postcard::to_stdvec(&(inputs, options.external_faults))?))
}

/// Notes the generators that did not join, and the entries of `workload` that `resolved` is too short for.
fn describe_omissions(workload: &Workload, resolved: &Workload, absent_count: usize) -> Vec<String> {
    let mut notes = Vec::new();
    if absent_count > 0 {
        notes.push(format!("generators that did not join, and whose load the others took: {absent_count}"));
    }
    let count_entries =
        |workload: &Workload| workload.bursts.len() + workload.events.len() + workload.faults.len();
    if let omitted_count @ 1.. = count_entries(workload) - count_entries(resolved) {
        notes.push(format!("bursts, events and faults that start after the run ends: {omitted_count}"));
    }
    notes
}

/// Without `--history`, the path is that of the returned unnamed file, which disappears however the process ends.
fn select_history_path(options: &RunOptions) -> Result<(PathBuf, Option<File>)> {
    if let Some(path) = &options.history {
        return Ok((path.clone(), None));
    }
    let file = tempfile::tempfile().context("cannot create a temporary history file")?;
    Ok((format!("/dev/fd/{}", file.as_raw_fd()).into(), Some(file)))
}

/// A history that cannot be checked fails the run, but its measurements are still reported.
fn check_history(
    options: &RunOptions,
    generators: &Generators,
    path: &Path,
    run_data: &mut RunData,
) -> Result<()> {
    let [cleared_ms, feed_lag_ms, send_delay_ms] = [Series::Cleared, Series::FeedLag, Series::SendDelay]
        .map(|series| run_data.measurements[series].get_quantile_ms(0.99).unwrap_or(f64::NAN));
    options.print_progress(format_args!(
        "checking the history; p99 in ms: cleared {cleared_ms:.1}, feed lag {feed_lag_ms:.1}, send delay {send_delay_ms:.1}"
    ));
    let summary = summarize_files(&[path.to_owned()]).map_err(|error| error.to_string());
    let (mut summaries, mut first_error) = (Vec::new(), None);
    for (generator_id, summary) in generators.gather_values(summary)? {
        match summary {
            Ok(summary) => summaries.push(summary),
            Err(error) => {
                _ = first_error
                    .get_or_insert(format!("generator {generator_id} cannot check its history: {error}"))
            }
        }
    }
    run_data.errors.extend(first_error);
    let lost_ids = generators.list_lost_generators();
    if !lost_ids.is_empty() {
        // It comes first, because it may be the cause of the other errors.
        run_data.errors.insert(0, format!("invalid run: lost generators {lost_ids:?}"));
    }
    // Closing a connection can discard unsent data, so the others wait until generator 0 has their summaries.
    generators.agree_on_value((), drop)?;
    run_data.check = match summaries.first() {
        Some(summary) if options.generator_index > 0 => summary.report().clone(),
        _ => merge_summaries(summaries)?,
    };
    options.print_progress("checked the history");
    Ok(())
}

fn create_runtime(name: &str, thread_count: usize) -> Result<Runtime> {
    Ok(tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name(name)
        .enable_all()
        .build()?)
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn choose_worker_count(workload: &Workload, options: &RunOptions, system: &dyn System) -> usize {
    let endpoint_count = system.get_endpoint_count();
    let messages_per_s =
        workload.get_requests_per_s().min(workload.count_fleets() as f64 * MESSAGES_PER_FLEET_S);
    let message_cost =
        if system.has_client_per_sender() { messages_per_s * REQUESTS_PER_MESSAGE } else { 0.0 };
    let base_rate = (workload.get_requests_per_s() + message_cost) / options.generator_count as f64;
    let peak_rate = (workload.find_peak_requests_per_s() + message_cost) / options.generator_count as f64;
    // Each worker also applies the changes of hot offers that the other generators cause.
    let foreign_rate = workload.get_requests_per_s() * (1.0 - 1.0 / options.generator_count as f64);
    let free_share = (1.0 - foreign_rate / FOREIGN_REQUESTS_PER_WORKER_S).max(MIN_FREE_SHARE);
    let required_count =
        ((base_rate / BASE_REQUESTS_PER_WORKER_S).max(peak_rate / PEAK_REQUESTS_PER_WORKER_S) / free_share)
            .ceil();
    // On a large machine a worker shares one core with its link thread, and the workers may use half of the cores.
    let half_count = if count_cores() > MAX_SMALL_MACHINE_CORE_COUNT { count_cores() / 2 } else { 0 };
    let max_count = count_cores().div_ceil(3).max(half_count - half_count % endpoint_count.max(1));
    let count = (required_count as usize).clamp(1, max_count);
    // With equally many workers for each server, even one client per worker loads the servers evenly.
    let balanced_count = count.next_multiple_of(endpoint_count.max(1));
    let can_balance =
        count > 1 && endpoint_count <= MAX_BALANCED_ENDPOINT_COUNT && balanced_count * 2 <= count_cores();
    options.worker_count.unwrap_or(if can_balance { balanced_count } else { count })
}

fn find_ideal_rate(
    workload: &Workload,
    options: &RunOptions,
    notes: &mut Vec<String>,
) -> Result<Option<f64>> {
    if options.ideal_cleared_per_s.is_some() || workload.pass.min_ideal_ratio.is_none() {
        return Ok(options.ideal_cleared_per_s);
    }
    if options.generator_count > 1 {
        // The reference holds a whole book, for which one of several generators may lack the memory.
        notes.push("with several generators, min_ideal_ratio needs --ideal-cleared-per-s".into());
        return Ok(None);
    }
    options.print_progress("running the serial reference");
    let scale = options.scale.min(MAX_REFERENCE_OFFER_COUNT / workload.book.offer_count as f64);
    if scale < options.scale {
        notes.push(format!(
            "the ideal cleared rate is extrapolated linearly from a reference run at scale {scale}"
        ));
    }
    let rates = run_reference(workload, &RunOptions { scale, ..options.clone() })?;
    notes.extend(rates.compare_with_expected(&workload.expected, scale));
    Ok(Some(rates.cleared_per_s * options.scale / scale))
}
