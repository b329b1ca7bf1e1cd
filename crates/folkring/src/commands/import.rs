//! `folkring import`.

use std::fs::File;
use std::os::fd::AsFd;
use std::path::PathBuf;

use anyhow::{Context, Result};
use folkring_csv::OfferFile;

use crate::connection::run_with_client;
use crate::display::create_progress_bar;
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    /// CSV file with the columns offer_ref, member_id, give_good, quantity, want_good, limit_give and
    /// limit_receive, and optionally lot_size, minimum_fill and expires_at; - is standard input
    file: PathBuf,
}

pub fn run(Arguments { file: path }: Arguments, globals: &Globals) -> Result<()> {
    let file = if path == *"-" {
        std::io::stdin().as_fd().try_clone_to_owned().map(File::from)
    } else {
        File::open(&path)
    };
    let file = file.with_context(|| format!("cannot open {}", path.display()))?;
    let report = run_with_client(globals, async |client| {
        let bar = create_progress_bar(file.metadata()?.len(), "Validating {wide_bar} {bytes}/{total_bytes}");
        let offers = OfferFile::read(bar.wrap_read(file))
            .with_context(|| format!("nothing was imported from {}", path.display()))?;
        drop(bar);
        let bar = create_progress_bar(
            offers.offer_count(),
            "Posting {wide_bar} {human_pos}/{human_len} offers, {eta} left",
        );
        (offers.post_offers(&client, |count| bar.set_position(count)).await)
            .context("the import is incomplete; repeat it to post the remaining offers")
    })?;
    globals.print_result(&report, || {
        let mut text = format!(
            "Imported {} offers: {} new, {} imported before.",
            report.offer_count,
            report.added_count,
            report.offer_count - report.added_count
        );
        if !report.ignored_columns.is_empty() {
            text += &format!(" Ignored the columns {:?}.", report.ignored_columns);
        }
        text
    })
}
