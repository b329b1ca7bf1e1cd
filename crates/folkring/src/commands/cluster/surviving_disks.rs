//! `folkring cluster accept-surviving-disks`.

use std::io::Write;

use anyhow::Result;
use folkring_csv::format_time;
use folkring_deployment::directory::ClusterDirectory;
use folkring_wire::MachineId;
use folkring_wire::recovery::{Acceptance, LogEnd};
use serde_json::json;

use crate::globals::Globals;

const CONFIRMATION_ADVICE: &str =
    "nothing was changed; to drop every later write and continue, add --confirm";

#[derive(clap::Args)]
pub struct Arguments {
    /// Declare an absent machine lost for good; repeat the option for each. Acknowledged writes that only such
    /// machines have are dropped, and a machine that returns discards its data
    #[arg(long = "lost-machine", value_name = "ID")]
    lost_machine_ids: Vec<u32>,
    /// Continue the log. Without this option, the command only shows the revision and the time that it would keep
    #[arg(long)]
    confirm: bool,
}

fn format_end(LogEnd { revision, log_time }: LogEnd) -> String {
    format!("revision {revision} of {}", format_time(log_time))
}

pub fn run(arguments: Arguments, directory: &ClusterDirectory, globals: &Globals) -> Result<()> {
    let lost_machines = arguments.lost_machine_ids.iter().copied().map(MachineId).collect();
    let operator = directory.open_operator()?.with_long_timeout();
    let (node_id, Acceptance { generation, end, earliest_shard_end }) =
        operator.accept_surviving_disks(lost_machines, arguments.confirm)?;
    let mut result = json!({
        "node_ids": [node_id],
        "log_generation": generation,
        "confirmed": arguments.confirm,
        "lost_machine_ids": arguments.lost_machine_ids,
        "revision": end.revision.to_string(),
        "time": format_time(end.log_time),
        "earliest_shard_revision": earliest_shard_end.revision.to_string(),
        "earliest_shard_time": format_time(earliest_shard_end.log_time),
    });
    if !arguments.confirm {
        (result["error"], result["message"]) = (true.into(), CONFIRMATION_ADVICE.into());
    }
    globals.print_result(&result, || {
        let verb = if arguments.confirm { "continues" } else { "would continue" };
        format!(
            "Sequencer {node_id} {verb} the log in generation {generation}.\nIt keeps the writes up to {}.\n\
             The replicas of the shard that is furthest behind end at {}.",
            format_end(end),
            format_end(earliest_shard_end)
        )
    })?;
    if !arguments.confirm {
        let _ = writeln!(std::io::stderr(), "error: {CONFIRMATION_ADVICE}");
        return Err(crate::ReportedFailure.into());
    }
    Ok(())
}
