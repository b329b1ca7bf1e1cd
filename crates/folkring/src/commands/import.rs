//! `folkring import`.

use std::fs::File;
use std::os::fd::AsFd;
use std::path::PathBuf;

use anyhow::{Context, Result};
use folkring_client::{Client, ClientOptions};
use folkring_csv::{
    DateOrder, DecimalSeparator, Encoding, FileFormat, Import, ImportMode, ImportPlan, ImportReport,
    OfferFile, format_entries,
};

use crate::connection::run_with_client;
use crate::display::create_progress_bar;
use crate::globals::Globals;

/// The entries of each list in the text of an import's result.
const REPORTED_ENTRY_COUNT: usize = 10;
/// From this size on, `WRITER_COUNT` clients divide the writes; see `journal/import-on-keys.md`.
const MIN_DIVIDED_OFFER_COUNT: u64 = 100_000;
const WRITER_COUNT: usize = 3;

#[derive(clap::Args)]
pub struct Arguments {
    /// CSV file with the columns offer_ref, member_id, give_good, quantity, want_good, limit_give and
    /// limit_receive, and optionally lot_size, minimum_fill and expires_at; - is standard input
    file: PathBuf,
    /// Edit an open offer whose member_id and offer_ref are in the file with other terms
    #[arg(long)]
    update: bool,
    /// Treat the file as the catalogue of its members: quantity is what remains, offers without a row are cancelled, and
    /// closed ones are reopened unless their owners cancelled them
    #[arg(long)]
    sync: bool,
    /// Show what an import with --update, or with --sync, would change, and write nothing
    #[arg(long)]
    dry_run: bool,
    /// Accept references as different offers although a spreadsheet may have turned one into the other, such as 1.10 and 1.1
    #[arg(long)]
    exact_references: bool,
    /// The encoding of a file without a byte-order mark, such as windows-1252 [default: utf-8]
    #[arg(long, value_name = "NAME")]
    encoding: Option<Encoding>,
    /// , or . for numbers such as 1.234; the other one then separates thousands
    #[arg(long, value_name = "CHARACTER")]
    decimal_separator: Option<DecimalSeparator>,
    /// dmy or mdy, for dates such as 01/02/2030
    #[arg(long, value_name = "ORDER")]
    date_order: Option<DateOrder>,
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    let Arguments {
        file: path,
        update,
        sync,
        dry_run,
        exact_references,
        encoding,
        decimal_separator,
        date_order,
    } = arguments;
    let mode = match (sync, update || dry_run) {
        (true, _) => ImportMode::Sync,
        (false, true) => ImportMode::Update,
        (false, false) => ImportMode::Add,
    };
    let file = if path == *"-" {
        std::io::stdin().as_fd().try_clone_to_owned().map(File::from)
    } else {
        File::open(&path)
    };
    let file = file.with_context(|| format!("cannot open {}", path.display()))?;
    let describe_failure = || format!("nothing was imported from {}", path.display());
    run_with_client(globals, async |client| {
        let bar = create_progress_bar(file.metadata()?.len(), "Validating {wide_bar} {bytes}/{total_bytes}");
        let format =
            FileFormat { encoding, decimal_separator, date_order, has_exact_references: exact_references };
        let offers = OfferFile::read(bar.wrap_read(file), format).with_context(describe_failure)?;
        let import = Import::prepare(offers, &client, mode).await.with_context(describe_failure)?;
        drop(bar);
        if dry_run {
            let plan = import.into_plan(&client).await?;
            return globals.print_result(&plan, || format_plan(&plan, sync));
        }
        let bar = create_progress_bar(
            import.offer_count(),
            "Posting {wide_bar} {human_pos}/{human_len} offers, {eta} left",
        );
        let clients = match import.offer_count() {
            ..MIN_DIVIDED_OFFER_COUNT => vec![client],
            _ => connect_writers(globals).await?,
        };
        let weak_bar = bar.downgrade();
        let report_progress = move |count| weak_bar.upgrade().iter().for_each(|bar| bar.set_position(count));
        let report = (import.write_offers(&clients, report_progress).await)
            .context("the import is incomplete; repeat it to write the remaining offers")?;
        drop(bar);
        globals.print_result(&report, || format_report(&report, sync))?;
        if report.refused_count == 0 { Ok(()) } else { Err(crate::ReportedFailure.into()) }
    })
}

/// Consecutive indexes select different gateways.
async fn connect_writers(globals: &Globals) -> Result<Vec<Client>> {
    let (options, first_index) = (globals.resolve_client_options()?, std::process::id() as usize);
    let mut clients = Vec::new();
    for index in first_index..first_index + WRITER_COUNT {
        clients.push(Client::connect(ClientOptions { client_index: Some(index), ..options.clone() }).await?);
    }
    Ok(clients)
}

fn format_plan(plan: &ImportPlan, is_sync: bool) -> String {
    let ImportPlan { offer_count, unchanged_count, closed_count, absent_count, changed_count, .. } = *plan;
    let ImportPlan { reopened_count, cancelled_count, .. } = *plan;
    let effects = match is_sync {
        true => {
            format!("--sync would edit {changed_count}, reopen {reopened_count} and cancel {cancelled_count}")
        }
        false => format!("--update would edit {changed_count}"),
    };
    format!(
        "Dry run of {offer_count} offers: {unchanged_count} are open and unchanged, {closed_count} stay closed, \
         {absent_count} would be posted, and {effects}.{}{}{}{}",
        format_ignored_columns(&plan.ignored_columns),
        format_list("To edit", &plan.changes, changed_count, usize::MAX),
        format_list("To cancel", &plan.cancelled_offers, cancelled_count, usize::MAX),
        format_list("Closed", &plan.closed_offers, closed_count, usize::MAX)
    )
}

fn format_report(report: &ImportReport, is_sync: bool) -> String {
    let ImportReport { offer_count, added_count, updated_count, closed_count, cancelled_count, .. } = *report;
    let format_count = |count, label| if count == 0 { String::new() } else { format!("{count} {label}, ") };
    let closed_title = match is_sync {
        true => "These offers stay closed, because their owners cancelled them or their rows offer nothing",
        false => "These offers have closed; --sync reopens those that their owners have not cancelled",
    };
    let refused_title = format!(
        "The import is incomplete, because the controls that `folkring market status` shows refused {} more",
        report.refused_count
    );
    format!(
        "Imported {offer_count} offers: {added_count} new, {}{}{} imported before.{}{}{}{}",
        format_count(updated_count, "updated"),
        format_count(closed_count, "closed"),
        offer_count - added_count - updated_count - closed_count,
        format_ignored_columns(&report.ignored_columns),
        format_list(
            &format!("Cancelled {cancelled_count}"),
            &report.cancelled_offers,
            cancelled_count,
            REPORTED_ENTRY_COUNT
        ),
        format_list(closed_title, &report.closed_offers, closed_count, REPORTED_ENTRY_COUNT),
        format_list(&refused_title, &report.refused_offers, report.refused_count, REPORTED_ENTRY_COUNT)
    )
}

fn format_list(
    title: &str,
    entries: &[impl std::fmt::Display],
    total_count: u64,
    max_count: usize,
) -> String {
    match total_count {
        0 => String::new(),
        _ => format!("\n{title}:\n{}", format_entries(entries, total_count, max_count)),
    }
}

fn format_ignored_columns(names: &[String]) -> String {
    if names.is_empty() { String::new() } else { format!(" Ignored the columns {names:?}.") }
}
