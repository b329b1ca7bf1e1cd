//! `folkring receipts` and `folkring fills`, which continue after a revision.

use std::io::Write;

use anyhow::Result;
use folkring_client::{Client, Follower, v1};
use serde::Serialize;

use crate::ReportedFailure;
use crate::connection::{check_revision, run_with_client};
use crate::display::{format_fills, format_receipt, print_line};
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    /// Start after this revision, such as the last one that was processed
    #[arg(long, value_name = "REVISION", default_value_t = 0)]
    after_revision: u64,
    /// Keep printing new entries; with --json, one object per line
    #[arg(long)]
    follow: bool,
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    run_with_client(globals, async |client| {
        let format_page =
            |receipts: &[v1::Receipt]| Vec::from_iter(receipts.iter().map(format_receipt)).join("\n");
        print_stream(&client, &arguments, globals, "receipts", Client::follow_receipts, format_page).await
    })
}

pub fn run_fills(arguments: Arguments, globals: &Globals) -> Result<()> {
    run_with_client(globals, async |client| {
        print_stream(&client, &arguments, globals, "fills", Client::follow_fills, format_fills).await
    })
}

async fn print_stream<T: Serialize>(
    client: &Client,
    arguments: &Arguments,
    globals: &Globals,
    field_name: &str,
    create_follower: fn(&Client, u64) -> Follower<T>,
    format_page: impl Fn(&[T]) -> String,
) -> Result<()> {
    check_revision(client, Some(arguments.after_revision)).await?;
    let mut follower = create_follower(client, arguments.after_revision);
    follower.waits_during_outage = arguments.follow;
    let end_revision = if arguments.follow { u64::MAX } else { client.get_revision().await? };
    // The one JSON object is written in pieces, because the history may exceed memory.
    let is_one_object = globals.json && !arguments.follow;
    let mut object_start = Some(format!("{{\"{field_name}\":["));
    while follower.position() < end_revision {
        let entries = match follower.next_page().await {
            Err(error) if object_start.is_none() => {
                return end_object_with_error(follower.position(), &error);
            }
            result => result?,
        };
        let encode_entry = |entry| {
            let prefix = is_one_object.then(|| object_start.take().unwrap_or(",".into()));
            Ok(prefix.unwrap_or_default() + &serde_json::to_string(entry)?)
        };
        let text = match globals.json {
            true => entries.iter().map(encode_entry).collect::<Result<Vec<_>>>()?.join("\n"),
            false => format_page(&entries),
        };
        if !entries.is_empty() && !print_line(&text)? {
            return Ok(());
        }
    }
    let position = follower.position();
    print_line(&if is_one_object {
        format!("{}],\"last_revision\":\"{position}\"}}", object_start.unwrap_or_default())
    } else {
        format!("Continue with --after-revision {position}.")
    })?;
    Ok(())
}

/// Ends a partly printed JSON object with the fields of an error, because a second object would make the output invalid.
fn end_object_with_error(position: u64, error: &folkring_client::Error) -> Result<()> {
    let _ = writeln!(std::io::stderr(), "error: {error}");
    let message = serde_json::to_string(&error.to_string())?;
    print_line(&format!("],\"last_revision\":\"{position}\",\"error\":true,\"message\":{message}}}"))?;
    Err(ReportedFailure.into())
}
