//! `folkring backup`.

use std::time::Duration;

use anyhow::Result;
use folkring_backup::{Archive, Catalog, FollowEvent, Source, follow_log, write_snapshot};
use folkring_book::SLOT_COUNT;
use rustix::fs::Mode;
use serde_json::json;

use crate::connection::run_with_client;
use crate::display::create_progress_bar;
use crate::globals::Globals;
use crate::signals::run_until_signal;

#[derive(clap::Args)]
pub struct Arguments {
    /// A directory, or s3://BUCKET/PREFIX with the AWS_* environment variables
    location: String,
    /// Archive the log until interrupted, after a snapshot if the archive needs one
    #[arg(long)]
    follow: bool,
    /// Time between two writes of the log, which bounds what the archive lacks
    #[arg(long, default_value_t = 2_000, requires = "follow", value_parser = clap::value_parser!(u64).range(10..=30_000))]
    interval_ms: u64,
    /// Only show the revisions that can be restored
    #[arg(long, conflicts_with = "follow")]
    list: bool,
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    // An archive holds every member's offers and fills, and the storage library has no option for a file's mode.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    let location = &arguments.location;
    if arguments.list {
        return crate::block_on(async {
            print_ranges(&Archive::open_existing(location).await?, globals).await
        });
    }
    run_with_client(globals, async |client| {
        let source = Source::new(client).await?;
        let archive = Archive::open_for_cluster(location, &source.cluster_id).await?;
        if arguments.follow {
            follow_until_signal(&source, &archive, Duration::from_millis(arguments.interval_ms)).await?;
            return print_ranges(&archive, globals).await;
        }
        let progress = create_progress_bar(SLOT_COUNT as u64, "Backing up {wide_bar} {percent}% {elapsed}");
        let start = source.start_snapshot().await?;
        let manifest =
            write_snapshot(&source, &archive, &start, |slot_count| progress.inc(slot_count)).await?;
        drop(progress);
        let (revision, offer_count) = (manifest.revision, manifest.digest.offer_count);
        let state_hash = format!("{:016x}", manifest.digest.state_hash);
        let result = json!({
            "revision": revision.to_string(),
            "offer_count": offer_count,
            "state_hash": state_hash,
            "byte_count": manifest.byte_count,
        });
        globals.print_result(&result, || {
            format!("Backed up revision {revision} to {location}: {offer_count} open offers, state hash {state_hash}.")
        })
    })
}

async fn follow_until_signal(source: &Source, archive: &Archive, interval: Duration) -> Result<()> {
    let report_event = |event| match event {
        FollowEvent::SnapshotWritten(revision) => eprintln!("Wrote a snapshot of revision {revision}."),
        FollowEvent::LogWritten(revision) => eprintln!("Archived the log up to revision {revision}."),
        FollowEvent::Interrupted(error) => eprintln!("Retrying: {error:#}"),
    };
    run_until_signal(follow_log(source, archive, interval, report_event)).await?.transpose().map(drop)
}

async fn print_ranges(archive: &Archive, globals: &Globals) -> Result<()> {
    let ranges = Catalog::read(archive).await?.list_restorable_ranges();
    let ranges = ranges.iter().map(|range| (range.start().to_string(), range.end().to_string()));
    let objects: Vec<_> = ranges
        .clone()
        .map(|(first, last)| json!({ "first_revision": first, "last_revision": last }))
        .collect();
    globals.print_result(&json!({ "ranges": objects }), || match objects.len() {
        0 => "The archive has no complete snapshot.".to_owned(),
        _ => ranges.map(|(first, last)| format!("Revisions {first} to {last} can be restored.\n")).collect(),
    })
}
