//! `folkring receipts`.

use anyhow::Result;
use folkring_client::v1;

use crate::connection::{check_revision, run_with_client};
use crate::display::{format_receipt, print_line};
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    /// Start after this revision, such as that of the last receipt that was processed
    #[arg(long, value_name = "REVISION", default_value_t = 0)]
    after_revision: u64,
    /// Keep printing new receipts; with --json, one object per line
    #[arg(long)]
    follow: bool,
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    run_with_client(globals, async |client| {
        check_revision(&client, Some(arguments.after_revision)).await?;
        let end_revision = if arguments.follow { u64::MAX } else { client.get_revision().await? };
        let mut follower = client.follow_receipts(arguments.after_revision);
        // The one JSON object is written in pieces, because the history may exceed memory.
        let is_one_object = globals.json && !arguments.follow;
        let mut object_start = Some("{\"receipts\":[");
        while follower.position() < end_revision {
            for receipt in follower.next_page().await? {
                let prefix = if is_one_object { object_start.take().unwrap_or(",") } else { "" };
                if !print_line(&format!("{prefix}{}", encode_receipt(&receipt, globals)?))? {
                    return Ok(());
                }
            }
        }
        let position = follower.position();
        print_line(&if is_one_object {
            format!("{}],\"last_revision\":\"{position}\"}}", object_start.unwrap_or_default())
        } else {
            format!("Continue with --after-revision {position}.")
        })?;
        Ok(())
    })
}

fn encode_receipt(receipt: &v1::Receipt, globals: &Globals) -> Result<String> {
    Ok(if globals.json { serde_json::to_string(receipt)? } else { format_receipt(receipt) })
}
