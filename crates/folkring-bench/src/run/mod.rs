//! A run in real time: download the book, post what it lacks, apply the workload, read the final book, check
//! the history and merge the results of all generators.

mod coordination;
mod faults;
mod lag;
mod snapshots;
mod stages;
mod subscriber;
mod workers;

use std::sync::Arc;

use anyhow::{Context as _, Result};
use folkring_checker::{merge_summaries, summarize_files};
use xxhash_rust::xxh3::xxh3_64;

use self::coordination::Generators;
use self::stages::Stages;
use crate::generator::Context;
use crate::measurements::Measurements;
use crate::options::RunOptions;
use crate::reference::run_reference;
use crate::report::{Evidence, Report};
use crate::schedule::Schedule;
use crate::servers::Servers;
use crate::system::System;
use crate::workload::Workload;

/// One worker thread is started for each of these base and peak request rates.
const BASE_REQUESTS_PER_WORKER_S: f64 = 25_000.0;
const PEAK_REQUESTS_PER_WORKER_S: f64 = 60_000.0;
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
    let inputs = (&resolved, options.generator_count, options.want_count, options.feed_count);
    let generators = Generators::join(options, xxh3_64(&postcard::to_stdvec(&inputs)?))?;
    let servers = servers.filter(|_| options.generator_index == 0);
    let mut evidence = Evidence::default();
    let count_entries =
        |workload: &Workload| workload.bursts.len() + workload.events.len() + workload.faults.len();
    if let omitted_count @ 1.. = count_entries(workload) - count_entries(&resolved) {
        evidence
            .notes
            .push(format!("bursts, events and faults that start after the run ends: {omitted_count}"));
    }
    let has_faults =
        options.external_faults || servers.as_ref().is_some_and(|servers| servers.can_inject_faults());
    if generators.agree_on_maximum(has_faults.into())? == 0
        && !std::mem::take(&mut resolved.faults).is_empty()
    {
        evidence.ignored_keys.push("faults".into());
    }

    let local_count = generators.agree_on_maximum(choose_worker_count(&resolved, options) as u64)? as usize;
    let context = Context::new(
        resolved,
        options.clone(),
        generators.clock.clone(),
        local_count * options.generator_count,
    );
    // An unnamed file disappears however the process ends.
    let temporary_file = options
        .history
        .is_none()
        .then(tempfile::tempfile)
        .transpose()
        .context("cannot create a temporary history file")?;
    let history_path = match &temporary_file {
        Some(file) => format!("/dev/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file)).into(),
        None => options.history.clone().unwrap_or_default(),
    };
    let measurements = Stages::start(Arc::clone(&context), &generators, system, &history_path)?
        .run(servers.as_deref(), &mut evidence)?;
    evidence.measurements = generators.gather_values(measurements)?.into_iter().fold(
        Measurements::default(),
        |mut total, part| {
            total += part;
            total
        },
    );

    options.print_progress("checking the history");
    let summaries = generators.gather_values(summarize_files(&[history_path])?)?;
    if options.generator_index == 0 {
        evidence.check = merge_summaries(summaries)?;
        evidence.ideal_cleared_per_s = find_ideal_rate(workload, options, &mut evidence.notes)?;
    } else {
        evidence.check = summaries[0].report().clone();
    }
    Ok(Report::new(&context, evidence))
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn choose_worker_count(workload: &Workload, options: &RunOptions) -> usize {
    let base_rate = workload.get_requests_per_s() / options.generator_count as f64;
    let peak_rate =
        base_rate * Schedule::new(workload, 0).find_peak_multiplier(|burst| burst.proposal_multiplier);
    let required_count =
        (base_rate / BASE_REQUESTS_PER_WORKER_S).max(peak_rate / PEAK_REQUESTS_PER_WORKER_S).ceil();
    options.worker_count.unwrap_or((required_count as usize).clamp(1, count_cores().div_ceil(3)))
}

fn find_ideal_rate(
    workload: &Workload,
    options: &RunOptions,
    notes: &mut Vec<String>,
) -> Result<Option<f64>> {
    if options.ideal_cleared_per_s.is_some() || workload.pass.min_ideal_ratio.is_none() {
        return Ok(options.ideal_cleared_per_s);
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
