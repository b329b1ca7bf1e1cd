//! `folkring export`.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use folkring_client::Client;
use folkring_csv::{export_fills, export_offers};
use folkring_host::files::sync_parent_directory;

use crate::connection::run_with_client;
use crate::display::create_progress_bar;
use crate::globals::Globals;
use crate::signals::run_until_signal;

#[derive(clap::Args)]
pub struct Arguments {
    /// The CSV file to write. An existing file is replaced only when the export is complete; - is standard output
    file: PathBuf,
    /// Write all fills instead of the open offers
    #[arg(long)]
    fills: bool,
}

pub fn run(Arguments { file: path, fills }: Arguments, globals: &Globals) -> Result<()> {
    if path == *"-" || path == *"/dev/stdout" {
        ensure!(!globals.json, "--json needs standard output; export to a file");
        return run_with_client(globals, async |client| {
            write_rows(&client, std::io::stdout(), fills).await.map(drop)
        });
    }
    let count = run_with_client(globals, async |client| {
        if path.exists() && !path.is_file() {
            let device = File::create(&path).with_context(|| format!("cannot open {}", path.display()))?;
            return write_rows(&client, &device, fills).await;
        }
        // A signal drops the future, which removes its temporary file.
        let export = replace_file(&path, async |file| write_rows(&client, file, fills).await);
        let result = run_until_signal(export).await?.context("interrupted")?;
        result.with_context(|| format!("cannot export to {}", path.display()))
    })?;
    let (key, noun) = if fills { ("fill_count", "fills") } else { ("offer_count", "open offers") };
    globals.print_result(&serde_json::json!({ key: count }), || {
        format!("Exported {count} {noun} to {}.", path.display())
    })
}

async fn write_rows(client: &Client, file: impl Write, should_write_fills: bool) -> Result<u64> {
    if should_write_fills {
        let bar = create_progress_bar(0, "{spinner} Exporting {human_pos} fills");
        return Ok(export_fills(client, file, |count| bar.set_position(count)).await?);
    }
    let bar = create_progress_bar(100, "{spinner} Exporting {wide_bar} {percent}%");
    Ok(export_offers(client, file, |fraction| bar.set_position((fraction * 100.0) as u64)).await?)
}

/// Replaces `path` atomically and durably, and keeps its permissions.
async fn replace_file(path: &Path, write_contents: impl AsyncFnOnce(&File) -> Result<u64>) -> Result<u64> {
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let directory = path.parent().context("the path has no directory")?;
    let temporary = tempfile::Builder::new().make_in(directory, |path| File::create_new(path))?;
    if let Ok(metadata) = path.metadata() {
        temporary.as_file().set_permissions(metadata.permissions())?;
    }
    let count = write_contents(temporary.as_file()).await?;
    temporary.as_file().sync_all()?;
    temporary.persist(&path)?;
    sync_parent_directory(&path)?;
    Ok(count)
}
