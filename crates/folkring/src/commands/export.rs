//! `folkring export`.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use folkring_csv::{export_fills, export_offers};

use crate::connection::run_with_client;
use crate::display::create_progress_bar;
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    /// The CSV file to write. An existing file is replaced only when the export is complete
    file: PathBuf,
    /// Write all fills instead of the open offers
    #[arg(long)]
    fills: bool,
}

pub fn run(Arguments { file: path, fills }: Arguments, globals: &Globals) -> Result<()> {
    let write_rows = |file: &File| {
        run_with_client(globals, async |client| {
            if fills {
                let bar = create_progress_bar(0, "{spinner} Exporting {human_pos} fills");
                return Ok(export_fills(&client, file, |count| bar.set_position(count)).await?);
            }
            let bar = create_progress_bar(100, "{spinner} Exporting {wide_bar} {percent}%");
            Ok(export_offers(&client, file, |fraction| bar.set_position((fraction * 100.0) as u64)).await?)
        })
    };
    let count =
        replace_file(&path, write_rows).with_context(|| format!("cannot export to {}", path.display()))?;
    let (key, noun) = if fills { ("fill_count", "fills") } else { ("offer_count", "open offers") };
    globals.print_result(&serde_json::json!({ key: count }), || {
        format!("Exported {count} {noun} to {}.", path.display())
    })
}

/// Replaces a regular file atomically. A pipe or device is written directly.
fn replace_file(path: &Path, write_rows: impl FnOnce(&File) -> Result<u64>) -> Result<u64> {
    if path.exists() && !path.is_file() {
        return write_rows(&File::create(path)?);
    }
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let directory = path.parent().context("the path has no directory")?;
    let temporary = tempfile::Builder::new().make_in(directory, |path| File::create_new(path))?;
    if let Ok(metadata) = path.metadata() {
        temporary.as_file().set_permissions(metadata.permissions())?;
    }
    let count = write_rows(temporary.as_file())?;
    temporary.as_file().sync_all()?;
    temporary.persist(&path)?;
    Ok(count)
}
