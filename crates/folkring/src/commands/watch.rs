//! `folkring watch`. Under `--json` it prints one object per line and transaction.

use anyhow::Result;
use folkring_api::columns::decode_changes;
use folkring_client::v1;

use crate::connection::{check_revision, run_with_client};
use crate::display::{format_wants, print_line};
use crate::globals::Globals;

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
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    run_with_client(globals, async |client| {
        check_revision(&client, arguments.after_revision).await?;
        let mut feed = client.follow_feed(arguments.after_revision).with_goods(arguments.goods);
        let mut transaction_count = 0;
        loop {
            let changes: Vec<v1::OfferChange> =
                decode_changes(&feed.next_frame().await?.columns)?.iter().map(Into::into).collect();
            for offers in changes.chunk_by(|left, right| left.version == right.version) {
                let text = if globals.json {
                    serde_json::to_string(&v1::ChangeEvent {
                        revision: offers[0].version,
                        offers: offers.to_vec(),
                    })?
                } else {
                    offers.iter().map(format_change).collect::<Vec<_>>().join("\n")
                };
                transaction_count += 1;
                if !print_line(&text)? || arguments.count == Some(transaction_count) {
                    return Ok(());
                }
            }
        }
    })
}

fn format_change(change: &v1::OfferChange) -> String {
    let progress = format!(
        "revision {}  offer {}  {:9}  filled {}",
        change.version,
        change.offer_id,
        change.status().as_str_name(),
        change.filled_quantity
    );
    let Some(quantity) = change.quantity else { return progress };
    format!(
        "{progress} of {quantity}  member {} gives good {} for {}",
        change.member_id(),
        change.give_good(),
        format_wants(&change.wants)
    )
}
