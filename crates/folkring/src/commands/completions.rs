//! `folkring completions`.

use anyhow::Result;
use clap::CommandFactory;

use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    shell: clap_complete::Shell,
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut crate::Cli::command(), "folkring", &mut script);
    let script = String::from_utf8(script)?;
    globals.print_result(&serde_json::json!({ "script": script }), || script.clone())
}
