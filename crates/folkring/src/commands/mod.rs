//! One module per command, each with an `Arguments` type and a `run` function.

mod token;

use anyhow::Result;

use crate::globals::Globals;

#[derive(clap::Subcommand)]
pub enum Command {
    // Trading and solving.

    // Benchmarks.

    // Verification.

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

            // Operations.
            Self::Token(arguments) => token::run(arguments, globals),
        }
    }
}
