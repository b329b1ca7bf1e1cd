//! `folkring member events`. Under `--json` it prints one object per line and transaction.

use anyhow::Result;
use folkring_api::convert_event_to_json;

use crate::connection::{check_revision, run_with_client};
use crate::display::{format_change, print_line};
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(value_name = "ID")]
    member_id: u64,
    /// Start after this revision instead of the current one
    #[arg(long, value_name = "REVISION")]
    after_revision: Option<u64>,
    /// Stop after this many transactions
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    run_with_client(globals, async |client| {
        check_revision(&client, arguments.after_revision).await?;
        let mut events = client.follow_member_events(arguments.member_id, arguments.after_revision);
        let mut transaction_count = 0;
        while arguments.count != Some(transaction_count) {
            let event = events.next_event().await?;
            let text = match globals.json {
                _ if event.offers.is_empty() => continue,
                true => convert_event_to_json(&event).to_string(),
                false => Vec::from_iter(event.offers.iter().map(format_change)).join("\n"),
            };
            transaction_count += 1;
            if !print_line(&text)? {
                break;
            }
        }
        Ok(())
    })
}
