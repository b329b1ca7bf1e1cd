//! One module per command, each with an `Arguments` type and a `run` function.

mod check;
mod completions;
mod export;
mod fleets;
mod import;
mod offer;
mod propose;
mod receipts;
mod solve;
mod token;
mod watch;

use anyhow::Result;

use crate::globals::Globals;

#[derive(clap::Subcommand)]
pub enum Command {
    // Trading and solving.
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
    /// Show solver fleets' win rates, rejection reasons and feed lag
    Fleets(fleets::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),

    // Benchmarks.

    // Verification.
    /// Check recorded histories against the promises
    Check(check::Arguments),

    // Operations.
    /// Create and revoke access tokens
    Token(token::Arguments),
}

impl Command {
    pub fn run(self, globals: &Globals) -> Result<()> {
        match self {
            // Trading and solving.
            Self::Import(arguments) => import::run(arguments, globals),
            Self::Export(arguments) => export::run(arguments, globals),
            Self::Solve(arguments) => solve::run(arguments, globals),
            Self::Offer(arguments) => offer::run(arguments, globals),
            Self::Propose(arguments) => propose::run(arguments, globals),
            Self::Watch(arguments) => watch::run(arguments, globals),
            Self::Receipts(arguments) => receipts::run(arguments, globals),
            Self::Fleets(arguments) => fleets::run(arguments, globals),
            Self::Completions(arguments) => completions::run(arguments, globals),

            // Benchmarks.

            // Verification.
            Self::Check(arguments) => check::run(arguments, globals),

            // Operations.
            Self::Token(arguments) => token::run(arguments, globals),
        }
    }
}
