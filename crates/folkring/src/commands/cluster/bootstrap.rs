//! `folkring cluster bootstrap`.

use std::time::Duration;

use anyhow::Result;
use folkring_deployment::bootstrap_cluster;
use serde_json::json;

use crate::duration::parse_duration;
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    /// How long to wait for the machines and for the first leader
    #[arg(long, default_value = "5m", value_name = "DURATION", value_parser = parse_duration)]
    timeout: Duration,
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    let is_first_start = bootstrap_cluster(&globals.require_cluster_directory()?, arguments.timeout)?;
    globals.print_result(&json!({ "bootstrapped": is_first_start }), || match is_first_start {
        true => "The cluster has started.".to_owned(),
        false => "The cluster has started before, so no machine was changed.".to_owned(),
    })
}
