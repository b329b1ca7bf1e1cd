//! `folkring import`.

use std::fs::File;
use std::os::fd::AsFd;
use std::path::PathBuf;

use anyhow::{Context, Result};
use folkring_csv::{
    DateOrder, DecimalSeparator, Encoding, FileFormat, Import, ImportPlan, ImportReport, OfferFile,
};

use crate::connection::run_with_client;
use crate::display::create_progress_bar;
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    /// CSV file with the columns offer_ref, member_id, give_good, quantity, want_good, limit_give and
    /// limit_receive, and optionally lot_size, minimum_fill and expires_at; - is standard input
    file: PathBuf,
    /// Edit an open offer whose member_id and offer_ref are in the file with other terms
    #[arg(long)]
    update: bool,
    /// Show what an import with --update would change, and write nothing
    #[arg(long)]
    dry_run: bool,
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
    let Arguments { file: path, update, dry_run, encoding, decimal_separator, date_order } = arguments;
    let file = if path == *"-" {
        std::io::stdin().as_fd().try_clone_to_owned().map(File::from)
    } else {
        File::open(&path)
    };
    let file = file.with_context(|| format!("cannot open {}", path.display()))?;
    let describe_failure = || format!("nothing was imported from {}", path.display());
    run_with_client(globals, async |client| {
        let bar = create_progress_bar(file.metadata()?.len(), "Validating {wide_bar} {bytes}/{total_bytes}");
        let format = FileFormat { encoding, decimal_separator, date_order };
        let offers = OfferFile::read(bar.wrap_read(file), format).with_context(describe_failure)?;
        let import =
            Import::prepare(offers, &client, update || dry_run).await.with_context(describe_failure)?;
        drop(bar);
        if dry_run {
            return globals.print_result(import.plan(), || format_plan(import.plan()));
        }
        let bar = create_progress_bar(
            import.plan().offer_count,
            "Posting {wide_bar} {human_pos}/{human_len} offers, {eta} left",
        );
        let report = (import.write_offers(&client, |count| bar.set_position(count)).await)
            .context("the import is incomplete; repeat it to post the remaining offers")?;
        drop(bar);
        globals.print_result(&report, || format_report(&report))
    })
}

fn format_plan(plan: &ImportPlan) -> String {
    let ImportPlan { offer_count, unchanged_count, closed_count, absent_count, changed_count, .. } = plan;
    format!(
        "Dry run of {offer_count} offers: {unchanged_count} are open and unchanged, {closed_count} have closed, \
         {absent_count} would be posted unless they were imported before, and --update would edit {changed_count}.{}\n{}",
        format_ignored_columns(&plan.ignored_columns),
        plan.format_changes(usize::MAX)
    )
}

fn format_report(report: &ImportReport) -> String {
    let ImportReport { offer_count, added_count, updated_count, .. } = *report;
    format!(
        "Imported {offer_count} offers: {added_count} new, {}{} imported before.{}",
        if updated_count == 0 { String::new() } else { format!("{updated_count} updated, ") },
        offer_count - added_count - updated_count,
        format_ignored_columns(&report.ignored_columns)
    )
}

fn format_ignored_columns(names: &[String]) -> String {
    if names.is_empty() { String::new() } else { format!(" Ignored the columns {names:?}.") }
}
