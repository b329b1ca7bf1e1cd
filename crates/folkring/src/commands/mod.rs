//! One module per command, each with an `Arguments` type and a `run` function.

mod backup;
mod bench;
mod bench_market;
mod check;
mod cluster;
mod completions;
mod controls;
mod demo;
mod export;
mod fleets;
mod import;
mod machine;
mod member_events;
mod node;
mod offer;
mod propose;
mod receipts;
mod restore;
mod solve;
mod token;
mod watch;

use anyhow::Result;

use crate::globals::Globals;

#[derive(clap::Subcommand)]
pub enum Command {
    // Trading and solving.
    /// Watch loops clear on a temporary cluster
    Demo(demo::Arguments),
    /// Post the offers of a CSV file
    Import(import::Arguments),
    /// Write the open offers, or all fills, to a CSV file
    Export(export::Arguments),
    /// Run the reference solver
    Solve(solve::Arguments),
    /// Post, change and look up offers
    Offer(offer::Arguments),
    /// Propose a loop, or look up a proposal
    Propose(propose::Arguments),
    /// Print changes to the book as they commit
    Watch(watch::Arguments),
    /// Print the receipts of cleared loops
    Receipts(receipts::Arguments),
    /// Print all fills in order, owners' fills included
    Fills(receipts::Arguments),
    /// Show solver fleets' win rates, rejection reasons and feed lag
    Fleets(fleets::Arguments),
    /// Show each trader's writes
    Traders,
    /// Print a shell completion script
    Completions(completions::Arguments),

    // Benchmarks.
    /// Run a workload of traders and solver fleets, check every answer and report the result
    Bench(Box<bench::Arguments>),
    /// Run real solvers on a realistic market, and report their recall, delay and wasted proposals
    BenchMarket(bench_market::Arguments),

    // Verification.
    /// Check recorded histories against the promises
    Check(check::Arguments),

    // Operations.
    /// Start, inspect, change and stop a cluster
    Cluster(cluster::Arguments),
    /// Run the supervisor of one machine
    Machine(machine::Arguments),
    /// Halt and resume trade, or show the controls
    #[command(subcommand)]
    Market(controls::MarketCommand),
    /// Suspend and resume members, or follow one member's offers
    #[command(subcommand)]
    Member(controls::MemberCommand),
    /// Limit the rate of writes and the number of open offers
    #[command(subcommand)]
    Quota(controls::QuotaCommand),
    /// Create and revoke access tokens
    Token(token::Arguments),
    /// Back up a running cluster to a directory or to S3
    Backup(backup::Arguments),
    /// Create a new cluster from a backup
    Restore(restore::Arguments),
    /// Run one node; only a supervisor uses this command
    #[command(hide = true)]
    Node(node::Arguments),
    /// Remove a temporary cluster when standard input ends
    #[command(hide = true)]
    CleanupGuard,
}

impl Command {
    pub fn run(self, globals: &Globals) -> Result<()> {
        match self {
            // Trading and solving.
            Self::Demo(arguments) => demo::run(arguments, globals),
            Self::Import(arguments) => import::run(arguments, globals),
            Self::Export(arguments) => export::run(arguments, globals),
            Self::Solve(arguments) => solve::run(arguments, globals),
            Self::Offer(arguments) => offer::run(arguments, globals),
            Self::Propose(arguments) => propose::run(arguments, globals),
            Self::Watch(arguments) => watch::run(arguments, globals),
            Self::Receipts(arguments) => receipts::run(arguments, globals),
            Self::Fills(arguments) => receipts::run_fills(arguments, globals),
            Self::Fleets(arguments) => fleets::run(arguments, globals),
            Self::Traders => fleets::run_traders(globals),
            Self::Completions(arguments) => completions::run(arguments, globals),

            // Benchmarks.
            Self::Bench(arguments) => bench::run(*arguments, globals),
            Self::BenchMarket(arguments) => bench_market::run(arguments, globals),

            // Verification.
            Self::Check(arguments) => check::run(arguments, globals),

            // Operations.
            Self::Cluster(arguments) => cluster::run(arguments, globals),
            Self::Machine(arguments) => machine::run(arguments, globals),
            Self::Market(command) => controls::run_market(command, globals),
            Self::Member(command) => controls::run_member(command, globals),
            Self::Quota(command) => controls::run_quota(command, globals),
            Self::Token(arguments) => token::run(arguments, globals),
            Self::Backup(arguments) => backup::run(arguments, globals),
            Self::Restore(arguments) => restore::run(arguments, globals),
            Self::Node(arguments) => node::run(arguments, globals),
            Self::CleanupGuard => folkring_deployment::local::run_cleanup_guard(),
        }
    }
}
