//! Syncing uncommitted entries is safe with all of its guards and unsafe without any one of them.
//! Run with `--nocapture` to print the shortest counterexamples.

use folkring_model::machine_log::{Guard, MachineLogModel};
use folkring_model::search_breadth_first;

#[test]
fn machine_log_is_safe_with_every_guard() {
    let search = search_breadth_first(MachineLogModel { removed_guard: None });
    println!("{search:?}");
    assert_eq!(search.counterexample, None);
}

#[test]
fn removing_any_guard_gives_a_counterexample() {
    for guard in Guard::ALL {
        let search = search_breadth_first(MachineLogModel { removed_guard: Some(guard) });
        println!("without {guard:?}: {search:?}");
        assert!(search.counterexample.is_some(), "{guard:?} is not necessary");
    }
}
