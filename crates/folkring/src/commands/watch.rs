//! `folkring watch`. Under `--json` it prints one object per line and transaction.

use anyhow::Result;
use folkring_api::ChangeEvent;
use folkring_api::columns::decode_changes;
use folkring_book::{Offer, OfferChange, Revision};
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
        let mut feed =
            client.follow_feed(arguments.after_revision).with_goods(arguments.goods).with_client_references();
        let mut transaction_count = 0;
        loop {
            let changes = decode_changes(&feed.next_frame().await?.columns)?;
            for offers in changes.chunk_by(|left, right| get_revision(left) == get_revision(right)) {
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
    })
}

fn get_revision(change: &OfferChange) -> Revision {
    let (OfferChange::Whole(Offer { version, .. }) | OfferChange::Progress { version, .. }) = change;
    *version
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
