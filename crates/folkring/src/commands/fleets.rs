//! `folkring fleets` and `folkring traders`.

use anyhow::Result;

use crate::connection::run_with_client;
use crate::display::{format_reason_counts, format_table};
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    /// Show how evenly each fleet's recent loops divide their surplus, and the size of its fills
    #[arg(long)]
    conduct: bool,
    /// The number of recent revisions whose loops --conduct examines
    #[arg(long, value_name = "N", default_value_t = 100_000, requires = "conduct")]
    revision_count: u64,
}

fn show_conduct(revision_count: u64, globals: &Globals) -> Result<()> {
    let fleets =
        run_with_client(globals, async |client| Ok(client.get_fleet_conduct(revision_count).await?))?;
    let format_share =
        |share: Option<f64>| share.map_or("-".into(), |share| format!("{:.1}%", share * 100.0));
    let rows = fleets.iter().map(|fleet| {
        format!(
            "{}\t{}\t{}\t{}\t{}\t{}\t{} in {}\t{}, {} of the offer",
            fleet.subject.escape_debug(),
            fleet.loop_count,
            fleet.measured_loop_count,
            format_share(fleet.evenness),
            format_share(fleet.median_gain),
            format_share(fleet.at_limit_share),
            fleet.top_member_id,
            format_share(Some(fleet.top_member_share)),
            fleet.median_fill_quantity,
            format_share(fleet.median_fill_share)
        )
    });
    globals.print_result(&serde_json::json!({ "fleets": fleets }), || {
        format_table("FLEET\tLOOPS\tMEASURED\tEVENNESS\tMEDIAN GAIN\tAT LIMIT\tTOP MEMBER\tMEDIAN FILL", rows)
    })
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    if arguments.conduct {
        return show_conduct(arguments.revision_count, globals);
    }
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
