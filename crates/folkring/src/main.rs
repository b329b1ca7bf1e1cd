//! The `folkring` command line. This crate parses arguments and prints results; the libraries do the work.

mod commands;
mod connection;
mod display;
mod globals;

use std::process::ExitCode;

use clap::Parser;

use crate::commands::Command;
use crate::globals::Globals;

/// A clearing house for multi-party barter loops.
#[derive(Parser)]
#[command(name = "folkring", version)]
struct Cli {
    #[command(flatten)]
    globals: Globals,
    #[command(subcommand)]
    command: Command,
}

/// The error of a command that has already printed its result, such as a benchmark that missed a limit.
/// It only sets the exit status, so that `--json` prints exactly one object.
#[derive(Debug, thiserror::Error)]
#[error("the command failed")]
struct ReportedFailure;

fn main() -> ExitCode {
    let Cli { globals, command } = Cli::parse();
    let Err(error) = command.run(&globals) else { return ExitCode::SUCCESS };
    if !error.is::<ReportedFailure>() {
        globals.print_error(&error);
    }
    ExitCode::FAILURE
}

/// Runs `future` on a new multi-threaded runtime. Node processes build their own single-threaded one.
fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Runtime::new()?.block_on(future)
}

/// Requests are allocated on one thread and freed on another, which is slow in glibc's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
