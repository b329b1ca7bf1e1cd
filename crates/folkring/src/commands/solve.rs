//! `folkring solve`.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::Result;
use folkring_solver::{SolverReport, StopCondition, run_solver_with_shutdown};

use crate::connection::run_with_client;
use crate::display::{create_progress_bar, format_reason_counts};
use crate::globals::Globals;
use crate::signals::run_until_signal;

/// How long a stopped solver waits for the results of its pending proposals.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// Stop when no loop remains, instead of following the book until Ctrl-C
    #[arg(long)]
    until_idle: bool,
    /// Stop after this many seconds, including the download of the book
    #[arg(long, value_name = "N")]
    duration_s: Option<u64>,
    /// Search threads [default: one for each core]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    thread_count: Option<u16>,
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    let stop = if arguments.until_idle { StopCondition::Idle } else { StopCondition::Never };
    let thread_count = arguments.thread_count.and_then(|count| NonZeroUsize::new(count.into()));
    let thread_count = thread_count.map_or_else(std::thread::available_parallelism, Ok)?;
    let report = run_with_client(globals, async |client| {
        let (sender, progress) = tokio::sync::watch::channel(SolverReport::default());
        let bar = create_progress_bar(0, "{spinner} {elapsed} {wide_msg}");
        let show_progress = async {
            loop {
                bar.set_message(format_report(&progress.borrow()));
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        let duration = arguments.duration_s.map_or(Duration::MAX, Duration::from_secs);
        let (shutdown_sender, shutdown) = tokio::sync::oneshot::channel::<()>();
        let shutdown = async { shutdown.await.unwrap_or_default() };
        let mut solver =
            std::pin::pin!(run_solver_with_shutdown(client, stop, thread_count, sender, shutdown));
        tokio::select! {
            report = &mut solver => return Ok(report?),
            result = run_until_signal(tokio::time::timeout(duration, show_progress)) => result?,
        };
        drop(shutdown_sender);
        let results = tokio::time::timeout(SHUTDOWN_TIMEOUT, &mut solver);
        if let Some(Ok(report)) = run_until_signal(results).await? {
            return Ok(report?);
        }
        Ok(progress.borrow().clone())
    })?;
    globals.print_result(&report, || format_report(&report))
}

fn format_report(report: &SolverReport) -> String {
    if !report.has_book {
        return "No search has started, because the download of the book has not finished.".into();
    }
    let mut text = format!(
        "Cleared {} of {} proposed loops; {} offers are open.",
        report.cleared_count, report.proposal_count, report.open_offer_count
    );
    if !report.reason_counts.is_empty() {
        text += &format!(" Not cleared: {}.", format_reason_counts(&report.reason_counts));
    }
    if report.unknown_count > 0 {
        text += &format!(" The outcome of {} proposals is unknown.", report.unknown_count);
    }
    if !report.is_complete {
        text += &format!(
            " The search from {} offers did not finish, so loops may remain.",
            report.truncated_search_count
        );
    }
    text
}
