//! `folkring backup`.

use std::time::Duration;

use anyhow::Result;
use folkring_backup::{
    Archive, Catalog, Coverage, FollowEvent, Source, Timeline, VersionRaised, follow_log, write_snapshot,
};
use folkring_book::SLOT_COUNT;
use folkring_client::Client;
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
    let location = &arguments.location;
    if arguments.list {
        return crate::block_on(async {
            print_ranges(&Archive::open_existing(location).await?, globals).await
        });
    }
    run_with_client(globals, async |client| {
        loop {
            match write_backup(client.clone(), &arguments, globals).await {
                Err(error) if error.is::<VersionRaised>() => {
                    eprintln!("Continuing in the new format: {error:#}")
                }
                result => return result,
            }
        }
    })
}

async fn write_backup(client: Client, arguments: &Arguments, globals: &Globals) -> Result<()> {
    let location = &arguments.location;
    let source = Source::new(client).await?;
    let mut archive = Archive::open_for_source(location, &source).await?;
    if arguments.follow {
        follow_until_signal(&source, &archive, Duration::from_millis(arguments.interval_ms)).await?;
        archive.switch_to_mounted_archive().await?;
        return print_ranges(&archive, globals).await;
    }
    let progress = create_progress_bar(SLOT_COUNT as u64, "Backing up {wide_bar} {percent}% {elapsed}");
    let start = source.start_snapshot().await?;
    let manifest = write_snapshot(&source, &archive, &start, |slot_count| progress.inc(slot_count)).await?;
    drop(progress);
    let (revision, digest) = (manifest.revision, manifest.get_state_digest());
    let offer_count = digest.map(|digest| digest.offer_count);
    let state_hash = digest.map(|digest| format!("{:016x}", digest.state_hash));
    let result = json!({
        "revision": revision.to_string(),
        "offer_count": offer_count,
        "state_hash": state_hash,
        "byte_count": manifest.byte_count,
    });
    globals.print_result(&result, || match offer_count.zip(state_hash) {
        Some((count, hash)) => {
            format!("Backed up revision {revision} to {location}: {count} open offers, state hash {hash}.")
        }
        None => format!("Backed up revision {revision} to {location}."),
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
    let catalog = Catalog::read(archive).await?;
    let timeline = Timeline { archive, catalog: &catalog };
    let (mut ranges, mut disconnected_ranges, mut gaps) = (Vec::new(), Vec::new(), Vec::new());
    let mut text = String::new();
    for (coverage, range) in catalog.list_coverage() {
        let (first, last) = range.into_inner();
        let mut object = json!({ "first_revision": first.to_string(), "last_revision": last.to_string() });
        let (objects, description) = match coverage {
            Coverage::Restorable => {
                let mut times = Vec::new();
                let results = [timeline.read_start_time(first).await, timeline.read_time(last).await];
                for (field, time) in ["first_time", "last_time"].into_iter().zip(results) {
                    // A damaged object must not hide the rest of the archive.
                    let time = time.map(folkring_csv::format_time);
                    object[field] = json!(time.as_ref().ok());
                    times.push(time.unwrap_or_else(|error| format!("an unknown time ({error:#})")));
                }
                (&mut ranges, format!("can be restored, and are dated {}", times.join(" to ")))
            }
            Coverage::Disconnected => {
                (&mut disconnected_ranges, "are in the log, but no snapshot connects to them".to_owned())
            }
            Coverage::Missing => (&mut gaps, "are not in the archive".to_owned()),
        };
        objects.push(object);
        text += &format!("Revisions {first} to {last} {description}.\n");
    }
    if ranges.is_empty() {
        text += "The archive has no complete snapshot.";
    }
    let end_error = catalog.check_end_record().err().map(|error| error.to_string());
    text.extend(end_error.as_ref().map(|error| format!("{error}.")));
    let result = json!({ "ranges": ranges, "disconnected_ranges": disconnected_ranges, "gaps": gaps, "end_error": end_error });
    globals.print_result(&result, || text)
}
