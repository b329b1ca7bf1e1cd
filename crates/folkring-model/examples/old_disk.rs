//! Searches the old-disk model with larger bounds than the tests use.
//!
//! Usage: `old_disk VOTERS MAX_TERM ENTRIES RESTARTS DELAYED_CALLS DISK_COPIES`

use folkring_model::old_disk::OldDiskModel;
use folkring_model::search_with_symmetry;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let bounds: Vec<u8> =
        std::env::args().skip(1).map(|argument| argument.parse()).collect::<Result<_, _>>()?;
    let [
        voter_count @ 3..=5,
        max_term,
        max_entry_count,
        max_restart_count,
        max_delayed_count,
        max_copy_count,
    ] = bounds[..]
    else {
        return Err("expected VOTERS (3 to 5) MAX_TERM ENTRIES RESTARTS DELAYED_CALLS DISK_COPIES".into());
    };
    let model = OldDiskModel {
        voter_count: voter_count.into(),
        max_term,
        max_entry_count,
        max_restart_count,
        max_delayed_count,
        max_copy_count,
        has_supervisors: true,
        has_disk_losses: true,
        removed_guard: None,
    };
    let search = search_with_symmetry(model);
    println!("{bounds:?}: {search:?}");
    search.counterexample.map_or(Ok(()), |(property, _)| Err(format!("violated: {property}").into()))
}
