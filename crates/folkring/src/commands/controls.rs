//! `folkring market`, `folkring member` and `folkring quota`: the controls of trade.

use anyhow::Result;
use folkring_client::v1;
use futures::{StreamExt, TryStreamExt, stream};

use crate::connection::run_with_client;
use crate::globals::Globals;

/// The leader puts concurrent commands into one map.
const CONCURRENT_MEMBER_COUNT: usize = 64;

#[derive(clap::Subcommand)]
pub enum MarketCommand {
    /// Refuse every write except cancels
    Halt,
    /// End a halt
    Resume,
    /// Show the halt, the suspended members and the quotas
    Status,
}

#[derive(clap::Args)]
pub struct Members {
    #[arg(required = true, value_name = "ID")]
    member_ids: Vec<u64>,
}

#[derive(clap::Subcommand)]
pub enum MemberCommand {
    /// Cancel the members' offers, and refuse their writes except cancels
    Suspend(Members),
    /// End the members' suspensions
    Resume(Members),
    /// Print the changes of a member's offers as they commit
    Events(super::member_events::Arguments),
}

#[derive(clap::Subcommand)]
pub enum QuotaCommand {
    /// Limit a subject's writes, or every member's open offers
    #[command(group = clap::ArgGroup::new("quota").required(true).multiple(true))]
    Set {
        /// The subject of the tokens to which --writes-per-s applies
        #[arg(long, value_name = "NAME", requires = "writes_per_s")]
        subject: Option<String>,
        /// The rate over all gateways, without cancels; 0 pauses the subject
        #[arg(long, value_name = "N", group = "quota", requires = "subject")]
        writes_per_s: Option<u32>,
        /// The most open offers of each member
        #[arg(long, value_name = "N", group = "quota")]
        open_offers_per_member: Option<u32>,
    },
    /// Remove a quota
    #[group(required = true, multiple = true)]
    Clear {
        /// Remove this subject's rate
        #[arg(long, value_name = "NAME")]
        subject: Option<String>,
        /// Remove the limit on open offers
        #[arg(long)]
        open_offers_per_member: bool,
    },
}

pub fn run_market(command: MarketCommand, globals: &Globals) -> Result<()> {
    let request = v1::MarketRequest::default();
    let (result, text) = match command {
        MarketCommand::Halt => (
            run_with_client(globals, async |client| Ok(client.halt_market(request).await?))?,
            "The market is halted, and accepts only cancels until `folkring market resume`.",
        ),
        MarketCommand::Resume => (
            run_with_client(globals, async |client| Ok(client.resume_market(request).await?))?,
            "The market is open.",
        ),
        MarketCommand::Status => {
            let controls =
                run_with_client(globals, async |client| Ok(client.get_controls(Default::default()).await?))?;
            return globals.print_result(&controls, || format_controls(&controls, usize::MAX));
        }
    };
    globals.print_result(&result, || text.to_owned())
}

pub fn run_member(command: MemberCommand, globals: &Globals) -> Result<()> {
    let (member_ids, is_suspension) = match command {
        MemberCommand::Suspend(members) => (members.member_ids, true),
        MemberCommand::Resume(members) => (members.member_ids, false),
        MemberCommand::Events(arguments) => return super::member_events::run(arguments, globals),
    };
    let map_version = run_with_client(globals, async |client| {
        let change_member = async |&member_id| {
            let request = v1::MemberRequest { member_id, ..Default::default() };
            if is_suspension {
                client.suspend_member(request).await
            } else {
                client.resume_member(request).await
            }
        };
        let results = stream::iter(&member_ids).map(change_member).buffer_unordered(CONCURRENT_MEMBER_COUNT);
        Ok(results.try_fold(0, async |version, result| Ok(result.map_version.max(version))).await?)
    })?;
    globals.print_result(&v1::AdminResult { map_version }, || {
        let members = match member_ids[..] {
            [member_id] => format!("member {member_id}"),
            _ => format!("{} members", member_ids.len()),
        };
        match is_suspension {
            true => format!("Suspended {members}, and cancelled their open offers."),
            false => format!("Resumed {members}."),
        }
    })
}

pub fn run_quota(command: QuotaCommand, globals: &Globals) -> Result<()> {
    let (request, text) = match command {
        QuotaCommand::Set { subject, writes_per_s, open_offers_per_member } => {
            let subject = subject.unwrap_or_default();
            (
                v1::SetQuotaRequest { subject, writes_per_s, open_offers_per_member, ..Default::default() },
                "The quota is set.",
            )
        }
        QuotaCommand::Clear { subject, open_offers_per_member } => {
            let request = v1::SetQuotaRequest {
                clear_writes_per_s: subject.is_some(),
                subject: subject.unwrap_or_default(),
                clear_open_offers_per_member: open_offers_per_member,
                ..Default::default()
            };
            (request, "The quota is removed.")
        }
    };
    let result = run_with_client(globals, async |client| Ok(client.set_quota(request).await?))?;
    globals.print_result(&result, || text.to_owned())
}

/// One line for the market, and one for each other control that is set, with at most `max_count` entries.
pub fn format_controls(controls: &v1::Controls, max_count: usize) -> String {
    let format_line = |title: &str, entries: Vec<String>, count: u32| match count as usize - entries.len() {
        _ if count == 0 => String::new(),
        0 => format!("\n{title} {}", entries.join(", ")),
        omitted_count => format!("\n{title} {} and {omitted_count} more", entries.join(", ")),
    };
    let members = controls.suspended_member_ids.iter().take(max_count).map(|id| format!("member {id}"));
    let rates = controls.writes_per_s.iter().take(max_count);
    let rates = rates.map(|(subject, rate)| format!("{rate} writes/s for {}", subject.escape_debug()));
    let offer_limit = controls.open_offers_per_member.map(|limit| format!("{limit} open offers per member"));
    let quota_count = controls.limited_subject_count + u32::from(offer_limit.is_some());
    format!(
        "Market:    {}{}{}",
        if controls.market_halted { "halted; only cancels commit" } else { "open" },
        format_line("Suspended:", members.collect(), controls.suspended_member_count),
        format_line("Quotas:   ", offer_limit.into_iter().chain(rates).collect(), quota_count)
    )
}
