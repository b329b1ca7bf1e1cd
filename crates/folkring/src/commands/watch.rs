//! `folkring watch`. Under `--json` it prints one object per line and transaction.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use folkring_api::ChangeEvent;
use folkring_api::columns::decode_changes;
use folkring_book::{Offer, OfferChange, Revision};
use folkring_client::Client;
use folkring_client::recording::Recorder;

use crate::connection::{check_revision, run_with_client};
use crate::display::{format_change, print_line};
use crate::globals::Globals;
use crate::signals::run_until_signal;

#[derive(clap::Args)]
pub struct Arguments {
    /// Start after this revision instead of the current one
    #[arg(long, value_name = "REVISION")]
    after_revision: Option<u64>,
    /// Omit the posts and edits of offers that give other goods than these
    #[arg(long, value_name = "GOOD,...", value_delimiter = ',')]
    goods: Vec<u32>,
    /// Stop after this many transactions
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
    /// Stop after this many seconds
    #[arg(long, value_name = "N")]
    duration_s: Option<u64>,
    /// Write a snapshot and the changes after it to a new file, for a replay in a backtest, instead of printing them
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    let duration = arguments.duration_s.map_or(Duration::MAX, Duration::from_secs);
    run_with_client(globals, async |client| {
        check_revision(&client, arguments.after_revision).await?;
        match &arguments.record {
            Some(path) => record_changes(&client, path, &arguments, duration, globals).await,
            None => tokio::time::timeout(duration, print_changes(&client, &arguments, globals))
                .await
                .unwrap_or(Ok(())),
        }
    })
}

async fn print_changes(client: &Client, arguments: &Arguments, globals: &Globals) -> Result<()> {
    let feed = client.follow_feed(arguments.after_revision);
    let mut feed = feed.with_goods(arguments.goods.clone()).with_client_references();
    let mut transaction_count = 0;
    loop {
        let changes = decode_changes(&feed.next_frame().await?.columns)?;
        for offers in list_transactions(&changes) {
            let text = if globals.json {
                serde_json::to_string(&ChangeEvent {
                    revision: get_revision(&offers[0]),
                    offers: offers.iter().collect(),
                })?
            } else {
                offers.iter().map(|change| format_change(&change.into())).collect::<Vec<_>>().join("\n")
            };
            transaction_count += 1;
            if !print_line(&text)? || arguments.count == Some(transaction_count) {
                return Ok(());
            }
        }
    }
}

/// `duration` counts from the end of the snapshot. The last frame is recorded whole, also beyond `--count`.
async fn record_changes(
    client: &Client,
    path: &Path,
    arguments: &Arguments,
    duration: Duration,
    globals: &Globals,
) -> Result<()> {
    let mut recorder = None;
    let record = async {
        let started =
            Recorder::start(client, path, arguments.after_revision, arguments.goods.clone()).await?;
        let recorder = recorder.insert(started);
        let summary = recorder.summary();
        eprintln!(
            "Recorded {} offers at revision {}; following the feed.",
            summary.offer_count, summary.first_revision
        );
        let record_frames = async {
            let mut transaction_count = 0;
            while arguments.count.is_none_or(|count| transaction_count < count) {
                let frame = recorder.record_frame().await?;
                if arguments.count.is_some() {
                    transaction_count += list_transactions(&decode_changes(&frame.columns)?).count() as u64;
                }
            }
            anyhow::Ok(())
        };
        tokio::time::timeout(duration, record_frames).await.unwrap_or(Ok(()))
    };
    let result = run_until_signal(record).await?.unwrap_or(Ok(()));
    let Some(recorder) = recorder else {
        result?;
        anyhow::bail!("a signal arrived before the snapshot was complete, so nothing was recorded");
    };
    let summary = recorder.finish()?;
    let text = format!(
        "{} holds {} offers at revision {} and {} changes up to revision {}",
        path.display(),
        summary.offer_count,
        summary.first_revision,
        summary.change_count,
        summary.last_revision
    );
    anyhow::Context::context(result, format!("the recording has ended early; {text}"))?;
    globals.print_result(&summary, || format!("{text}."))
}

fn list_transactions(changes: &[OfferChange]) -> impl Iterator<Item = &[OfferChange]> {
    changes.chunk_by(|left, right| get_revision(left) == get_revision(right))
}

fn get_revision(change: &OfferChange) -> Revision {
    let (OfferChange::Whole(Offer { version, .. }) | OfferChange::Progress { version, .. }) = change;
    *version
}
