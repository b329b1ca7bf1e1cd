//! The `folkring` command line. This crate parses arguments and prints results; the libraries do the work.

mod commands;
mod connection;
mod display;
mod duration;
mod globals;
mod signals;

use std::io::Write;
use std::process::ExitCode;
use std::sync::LazyLock;

use clap::Parser;

use crate::commands::Command;
use crate::globals::Globals;

/// The package version and, as its build metadata, the commit. `build.rs` sets it.
const RELEASE: &str = env!("FOLKRING_RELEASE");
static VERSION_TEXT: LazyLock<String> =
    LazyLock::new(|| format!("{RELEASE} ({})", folkring_wire::build::get_supported_versions()));

/// A clearing house for multi-party barter loops.
#[derive(Parser)]
#[command(name = "folkring", version = VERSION_TEXT.as_str())]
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
    folkring_wire::build::set_release(RELEASE);
    folkring_host::tls::install_crypto_provider();
    let Cli { globals, command } = Cli::try_parse().unwrap_or_else(|error| exit_with_usage(&error));
    let Err(error) = command.run(&globals) else { return ExitCode::SUCCESS };
    if !error.is::<ReportedFailure>() {
        let message = format!("{error:#}");
        let _ = writeln!(std::io::stderr(), "error: {message}");
        if globals.json {
            print_json_error(&message);
        }
    }
    ExitCode::FAILURE
}

/// Prints a usage error, the help or the version. Parsing has stopped, so `Globals::json` is unavailable.
fn exit_with_usage(error: &clap::Error) -> ! {
    let mut options = std::env::args_os().take_while(|argument| argument != "--");
    if error.use_stderr() && options.any(|option| option == "--json") {
        print_json_error(error.to_string().trim_start_matches("error: ").trim_end());
    }
    error.exit()
}

fn print_json_error(message: &str) {
    let _ = display::print_line(&serde_json::json!({ "error": true, "message": message }).to_string());
}

/// Runs `future` on a new multi-threaded runtime. Node processes build their own single-threaded one.
fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Runtime::new()?.block_on(future)
}

/// Requests are allocated on one thread and freed on another, which is slow in glibc's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
