//! The write path is safe with all of its guards and unsafe without any one of them.
//! Run with `--nocapture` to print the shortest counterexamples.

use folkring_model::search_breadth_first;
use folkring_model::write_path::Request::{Cancel, Edit, ExactLoop, OwnerFill, SameTermsLoop};
use folkring_model::write_path::{Guard, WritePathModel};

const MODEL: WritePathModel = WritePathModel {
    requests: &[
        ExactLoop { version: 0 },
        ExactLoop { version: 1 },
        SameTermsLoop { version: 0 },
        Cancel,
        Edit,
        OwnerFill,
    ],
    removed_guard: None,
};

#[test]
fn write_path_is_safe_with_every_guard() {
    let search = search_breadth_first(MODEL);
    println!("{search:?}");
    assert_eq!(search.counterexample, None);
}

#[test]
fn removing_any_guard_gives_a_counterexample() {
    for guard in Guard::ALL {
        let search = search_breadth_first(WritePathModel { removed_guard: Some(guard), ..MODEL });
        println!("without {guard:?}: {search:?}");
        assert!(search.counterexample.is_some(), "{guard:?} is not necessary");
    }
}
