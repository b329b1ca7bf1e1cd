//! `folkring fleets` and `folkring traders`.

use anyhow::Result;

use crate::connection::run_with_client;
use crate::display::{format_reason_counts, format_table};
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {}

pub fn run(_arguments: Arguments, globals: &Globals) -> Result<()> {
    let list = run_with_client(globals, async |client| Ok(client.get_fleet_statistics().await?))?;
    let rows = list.fleets.iter().map(|fleet| {
        format!(
            "{}\t{}\t{}\t{:.1}%\t{}\t{}",
            fleet.subject.escape_debug(),
            fleet.proposal_count,
            fleet.cleared_count,
            fleet.win_rate * 100.0,
            fleet.feed_lag_revisions,
            format_reason_counts(&fleet.reason_counts)
        )
    });
    globals.print_result(&list, || {
        format_table("FLEET\tPROPOSED\tCLEARED\tWIN RATE\tFEED LAG\tNOT CLEARED", rows)
    })
}

pub fn run_traders(globals: &Globals) -> Result<()> {
    let traders = run_with_client(globals, async |client| Ok(client.get_fleet_statistics().await?.traders))?;
    let rows = traders.iter().map(|trader| {
        format!(
            "{}\t{}\t{}\t{}\t{}",
            trader.subject.escape_debug(),
            trader.write_count,
            trader.committed_count,
            format_reason_counts(&trader.operation_counts),
            format_reason_counts(&trader.reason_counts)
        )
    });
    globals.print_result(&serde_json::json!({ "traders": traders }), || {
        format_table("TRADER\tWRITES\tCOMMITTED\tBY OPERATION\tNOT COMMITTED", rows)
    })
}
