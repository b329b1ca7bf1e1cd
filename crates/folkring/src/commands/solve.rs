//! `folkring solve`.

use std::num::NonZeroUsize;
use std::pin::Pin;
use std::time::Duration;

use anyhow::Result;
use folkring_solver::{
    MaximizeOptions, MaximizeReport, Objective, SolverReport, StopCondition, run_maximizer,
    run_solver_with_shutdown,
};
use tokio::sync::watch;

use crate::connection::run_with_client;
use crate::display::{create_progress_bar, format_reason_counts};
use crate::globals::Globals;
use crate::signals::run_until_signal;

/// How long a stopped solver waits for the results of its pending proposals.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// Stop when no loop remains, instead of following the book until Ctrl-C
    #[arg(long, conflicts_with = "maximize")]
    until_idle: bool,
    /// Optimize the current book as a whole, propose the resulting loops and stop
    #[arg(long, value_name = "OBJECTIVE")]
    maximize: Option<ObjectiveArgument>,
    /// Report the plan of --maximize without proposing it
    #[arg(long, requires = "maximize")]
    dry_run: bool,
    /// Stop after this many seconds, including the download of the book [default with --maximize: 20, or more for a large book]
    #[arg(long, value_name = "N")]
    duration_s: Option<u64>,
    /// Search threads [default: one for each core]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    thread_count: Option<u16>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum ObjectiveArgument {
    /// The number of offers that get a fill
    Trades,
    /// The value of what the members receive beyond their limits
    Surplus,
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    let thread_count = arguments.thread_count.and_then(|count| NonZeroUsize::new(count.into()));
    let thread_count = thread_count.map_or_else(std::thread::available_parallelism, Ok)?;
    let duration = arguments.duration_s.map(Duration::from_secs);
    let Some(objective) = arguments.maximize else {
        let stop = if arguments.until_idle { StopCondition::Idle } else { StopCondition::Never };
        let report = run_with_client(globals, async |client| {
            let solve =
                |sender, shutdown| run_solver_with_shutdown(client, stop, thread_count, sender, shutdown);
            supervise_solver(SolverReport::default(), solve, duration, format_report).await
        })?;
        return globals.print_result(&report, || format_report(&report));
    };
    let objective = match objective {
        ObjectiveArgument::Trades => Objective::Trades,
        ObjectiveArgument::Surplus => Objective::Surplus,
    };
    let options = MaximizeOptions { objective, thread_count, duration, is_dry_run: arguments.dry_run };
    let report = run_with_client(globals, async |client| {
        let solve = |sender, shutdown| run_maximizer(client, options, sender, shutdown);
        supervise_solver(MaximizeReport::new(objective), solve, None, format_maximize_report).await
    })?;
    globals.print_result(&report, || format_maximize_report(&report))
}

/// Shows the progress of `solve`, and shuts it down after `duration` or a signal.
async fn supervise_solver<R: Clone, F: Future<Output = folkring_client::Result<R>>>(
    initial_report: R,
    solve: impl FnOnce(watch::Sender<R>, Pin<Box<dyn Future<Output = ()> + Send>>) -> F,
    duration: Option<Duration>,
    format: fn(&R) -> String,
) -> Result<R> {
    let (sender, progress) = watch::channel(initial_report);
    let bar = create_progress_bar(0, "{spinner} {elapsed} {wide_msg}");
    let show_progress = async {
        loop {
            bar.set_message(format(&progress.borrow()));
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let (shutdown_sender, shutdown) = tokio::sync::oneshot::channel::<()>();
    let mut solver = std::pin::pin!(solve(sender, Box::pin(async { shutdown.await.unwrap_or_default() })));
    tokio::select! {
        report = &mut solver => return Ok(report?),
        result = run_until_signal(tokio::time::timeout(duration.unwrap_or(Duration::MAX), show_progress)) => result?,
    };
    drop(shutdown_sender);
    let results = tokio::time::timeout(SHUTDOWN_TIMEOUT, &mut solver);
    if let Some(Ok(report)) = run_until_signal(results).await? {
        return Ok(report?);
    }
    Ok(progress.borrow().clone())
}

fn format_maximize_report(report: &MaximizeReport) -> String {
    let Some(upper_bound) = report.upper_bound else {
        return match report.solver.has_book {
            true => format!("The plan for {} offers has not finished.", report.solver.open_offer_count),
            false => format_report(&report.solver),
        };
    };
    let format_result = |result: f64| match report.objective {
        Objective::Trades => format!("{result} traded offers"),
        Objective::Surplus => format!("a surplus of {}", format_surplus(result)),
    };
    let mut text = format!(
        "Planned {} loops with {}; the upper bound is {}.",
        report.planned_count,
        format_result(report.planned_result),
        if report.objective == Objective::Trades {
            upper_bound.to_string()
        } else {
            format_surplus(upper_bound)
        }
    );
    if report.solver.proposal_count + report.solver.unknown_count > 0 {
        text += &format!(" {}", format_report(&report.solver));
        if report.solver.cleared_count < report.planned_count as u64 {
            text += &format!(" The cleared loops have {}.", format_result(report.result));
        }
    }
    text
}

/// Shows at least four significant digits.
fn format_surplus(surplus: f64) -> String {
    let decimal_count = if surplus > 0.0 { (3.0 - surplus.log10().floor()).clamp(0.0, 12.0) } else { 0.0 };
    format!("{surplus:.*}", decimal_count as usize)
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
