//! One module per command, each with an `Arguments` type and a `run` function.

mod check;
mod token;

use anyhow::Result;

use crate::globals::Globals;

#[derive(clap::Subcommand)]
pub enum Command {
    // Trading and solving.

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

            // Benchmarks.

            // Verification.
            Self::Check(arguments) => check::run(arguments, globals),

            // Operations.
            Self::Token(arguments) => token::run(arguments, globals),
        }
    }
}
