//! `folkring check`: verifies recorded histories. It needs no cluster.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use folkring_checker::{Report, check_files, summarize_files};

use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    /// The files of one run: binary histories, JSON-lines histories or summaries
    #[arg(value_name = "HISTORY", required = true)]
    paths: Vec<PathBuf>,
    /// Check one machine's share of a run, and write a summary to check with those of the other machines
    #[arg(long, value_name = "FILE")]
    summary_output: Option<PathBuf>,
}

#[derive(serde::Serialize)]
struct Output<'a> {
    passed: bool,
    #[serde(flatten)]
    report: &'a Report,
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    let report = match &arguments.summary_output {
        None => check_files(&arguments.paths)?,
        Some(path) => {
            ensure!(!path.exists(), "--summary-output {} already exists", path.display());
            let summary = summarize_files(&arguments.paths)?;
            summary.save(path)?;
            summary.report().clone()
        }
    };
    globals.print_result(&Output { passed: report.is_passed(), report: &report }, || report.to_string())?;
    if report.is_passed() { Ok(()) } else { Err(crate::ReportedFailure.into()) }
}
