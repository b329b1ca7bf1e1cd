//! `folkring token`: access tokens.

use std::time::Duration;

use anyhow::Result;
use folkring_client::v1;
use folkring_host::operator::{Operator, find_leader};
use folkring_host::token::Role;
use serde_json::json;

use crate::connection::run_with_client;
use crate::duration::parse_duration;
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Sign a token with the key in the cluster's directory, and print it
    Create {
        /// admin, trader, solver or monitor
        #[arg(long)]
        role: Role,
        /// The token's owner, and the scope of its request ids
        #[arg(long, value_name = "NAME")]
        subject: String,
        /// Restrict a trader to this member
        #[arg(long, value_name = "N")]
        member_id: Option<u64>,
        /// The token's lifetime, such as 30s, 12h or 90d
        #[arg(long, default_value = "90d", value_name = "DURATION", value_parser = parse_duration)]
        expires_in: Duration,
    },
    /// Revoke one token, or every token issued to a subject so far
    #[group(required = true, multiple = false)]
    Revoke {
        /// The id that `folkring token create` printed
        #[arg(long, value_name = "ID")]
        token_id: Option<String>,
        /// The subject whose tokens to revoke
        #[arg(long, value_name = "NAME")]
        subject: Option<String>,
    },
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    match arguments.command {
        Command::Create { role, subject, member_id, expires_in } => {
            let directory = globals.require_cluster_directory()?;
            let mut operator = directory.open_operator()?;
            let is_confirmed = fetch_leader_map(&mut operator)?;
            let version = operator.map().get_token_version();
            let issued = directory.create_token_at_version(role, &subject, member_id, expires_in, version)?;
            if !is_confirmed {
                eprintln!(
                    "warning: no leading sequencer answered, so this token is invalid if subject {subject:?} has been \
                     revoked, or the keys have been rotated, since map version {}",
                    operator.map().version
                );
            }
            if !globals.json {
                let expires_at = jiff::Timestamp::now().saturating_add(expires_in)?;
                eprintln!("token_id {}, valid until {expires_at:.0}", issued.token_id);
            }
            let result = json!({ "token": issued.token, "token_id": issued.token_id });
            globals.print_result(&result, || issued.token.clone())
        }
        Command::Revoke { token_id, subject } => {
            let request = v1::RevokeTokenRequest {
                token_id: token_id.unwrap_or_default(),
                subject: subject.unwrap_or_default(),
                expires_at: None,
            };
            let result = run_with_client(globals, async |client| {
                Ok(client
                    .call_with_retry(request, async |mut stub, request| stub.revoke_token(request).await)
                    .await?)
            })?;
            if let Ok(mut operator) =
                globals.require_cluster_directory().and_then(|directory| directory.open_operator())
            {
                // `restore --keep-credentials` finds the revocation in the bundle's map if no backup has it.
                fetch_leader_map(&mut operator)?;
            }
            globals.print_result(&result, || format!("Revoked in map version {}.", result.map_version))
        }
    }
}

/// Updates the operator's map, and returns whether it is as new as the leader's. Any other node can lack a revocation.
fn fetch_leader_map(operator: &mut Operator) -> Result<bool> {
    operator.refresh_map()?;
    let views = operator.fetch_sequencer_views()?;
    let Some(leader) = find_leader(&views) else { return Ok(false) };
    if operator.map().version < views[&leader].map_version {
        operator.fetch_map(vec![leader])?;
    }
    Ok(operator.map().version >= views[&leader].map_version)
}
