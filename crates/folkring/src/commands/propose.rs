//! `folkring propose`.

use anyhow::{Context, Result, bail, ensure};
use folkring_client::{Operation, generate_request_id, v1};

use crate::connection::run_with_client;
use crate::display::print_write_result;
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    /// 3 to 8 legs. Each gives its quantity to the next, and the last gives to the first
    #[arg(value_name = "OFFER_ID:VERSION:QUANTITY[:WANT_INDEX]", value_parser = parse_leg)]
    #[arg(required_unless_present = "lookup")]
    legs: Vec<v1::Leg>,
    /// A proposal repeated with the same id clears at most once [default: a new UUIDv7]
    #[arg(long)]
    proposal_id: Option<String>,
    /// Also clear against later versions if only fills came between
    #[arg(long)]
    same_terms: bool,
    /// Validate the loop without clearing it
    #[arg(long)]
    dry_run: bool,
    /// Show the result of an earlier proposal instead of making one
    #[arg(long, value_name = "PROPOSAL_ID")]
    #[arg(conflicts_with_all = ["legs", "proposal_id", "same_terms", "dry_run"])]
    lookup: Option<String>,
}

fn parse_leg(text: &str) -> Result<v1::Leg> {
    match text.split(':').map(str::parse).collect::<Result<Vec<u64>, _>>()?[..] {
        [offer_id, version, quantity] => Ok(v1::Leg { offer_id, version, quantity, want_index: 0 }),
        [offer_id, version, quantity, index] => {
            Ok(v1::Leg { offer_id, version, quantity, want_index: index.try_into()? })
        }
        _ => bail!("expected three or four numbers, such as 8195:2:10"),
    }
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    let Arguments { legs, proposal_id, same_terms, dry_run, lookup } = arguments;
    let proposal_id = lookup.or(proposal_id);
    ensure!(proposal_id.as_deref() != Some(""), "the proposal id is empty; give 1 to 64 bytes");
    let version_check = if same_terms { v1::VersionCheck::SameTerms } else { v1::VersionCheck::Exact }.into();
    run_with_client(globals, async |client| {
        let proposal_id = proposal_id.unwrap_or_else(generate_request_id);
        let id_option = format!("--proposal-id {proposal_id}");
        let result = if legs.is_empty() {
            (client.get_proposal(&proposal_id).await?).with_context(|| {
                format!("no proposal of this token's subject has committed as {proposal_id:?}")
            })?
        } else {
            client.write(Operation::Propose(v1::Proposal { proposal_id, legs, version_check, dry_run })).await
        };
        print_write_result(globals, &result, &id_option)
    })
}
