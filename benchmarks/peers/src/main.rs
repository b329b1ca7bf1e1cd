//! Runs Folkring's load generator and history checker against PostgreSQL, Redis and etcd.

mod bench;
mod compare;
mod driver;
mod etcd;
mod plot;
mod postgresql;
mod redis;
mod results;

use clap::Parser;

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Search each system's highest request rate within the latency limit, and plot latency against load
    Compare(Box<compare::Arguments>),
    /// Run a workload against one peer, as `folkring bench` does against Folkring
    Bench(Box<bench::Arguments>),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Compare(arguments) => compare::run_comparison(&arguments),
        Command::Bench(arguments) => bench::run_peer_benchmark(&arguments),
    }
}
