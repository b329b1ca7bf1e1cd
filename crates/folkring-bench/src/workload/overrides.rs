//! Command-line overrides of workload keys, such as `hot_set.zipf_exponent=1.2` or `bursts.0.start_s=5`.

use anyhow::{Context, Result, bail};
use toml::Value;

pub(super) fn apply_override(document: &mut Value, assignment: &str) -> Result<()> {
    let (path, text) =
        assignment.split_once('=').with_context(|| format!("override {assignment:?} is not KEY=VALUE"))?;
    let mut target = document;
    for key in path.trim().split('.') {
        target = match target {
            Value::Table(table) => table.entry(key).or_insert_with(|| Value::Table(toml::Table::new())),
            Value::Array(array) => {
                let length = array.len();
                key.parse::<usize>()
                    .ok()
                    .and_then(|index| array.get_mut(index))
                    .with_context(|| format!("override {path}: {key:?} is not an index below {length}"))?
            }
            _ => bail!("override {path}: the parent of {key:?} is neither a table nor an array"),
        };
    }
    // A bare word is a string, so that `hot_set.selection=newest` needs no quotes.
    *target = text.trim().parse().unwrap_or_else(|_| Value::String(text.trim().to_owned()));
    Ok(())
}
