//! `folkring token`: access tokens.

use anyhow::{Result, bail};

use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {}

pub fn run(_arguments: Arguments, _globals: &Globals) -> Result<()> {
    bail!("not implemented yet")
}
