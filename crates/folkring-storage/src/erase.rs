//! Discards a node's corrupt state atomically.
//!
//! A crash between two removals could leave files that look like valid, older state. A marker file
//! makes the next start finish the removal instead.

use std::sync::Arc;

use crate::{FileSystem, Result};

const MARKER_NAME: &str = "erase-in-progress";

/// Removes each file whose name satisfies `should_remove`. A node that uses this must call
/// [`complete_interrupted_erase`] with the same predicate at every start, before it opens a file.
pub fn erase_storage(file_system: &Arc<dyn FileSystem>, should_remove: impl Fn(&str) -> bool) -> Result<()> {
    if !has_marker(file_system)? {
        file_system.create_file(MARKER_NAME)?;
    }
    file_system.sync_directory()?;
    for name in file_system.list_files()? {
        if name != MARKER_NAME && should_remove(&name) {
            file_system.remove_file(&name)?;
        }
    }
    file_system.sync_directory()?;
    file_system.remove_file(MARKER_NAME)?;
    Ok(file_system.sync_directory()?)
}

/// Finishes an interrupted [`erase_storage`], and returns whether there was one.
pub fn complete_interrupted_erase(
    file_system: &Arc<dyn FileSystem>,
    should_remove: impl Fn(&str) -> bool,
) -> Result<bool> {
    let is_interrupted = has_marker(file_system)?;
    if is_interrupted {
        erase_storage(file_system, should_remove)?;
    }
    Ok(is_interrupted)
}

fn has_marker(file_system: &Arc<dyn FileSystem>) -> Result<bool> {
    Ok(file_system.list_files()?.iter().any(|name| name == MARKER_NAME))
}
