use folkring_model::cache::{CacheModel, Guard};
use folkring_model::search_breadth_first;

#[test]
fn validation_from_a_cache_is_safe() {
    let result = search_breadth_first(CacheModel { removed_guard: None });
    println!("{} states", result.state_count);
    assert_eq!(result.counterexample, None);
}

#[test]
fn each_guard_is_necessary() {
    for guard in Guard::ALL {
        let counterexample = search_breadth_first(CacheModel { removed_guard: Some(guard) }).counterexample;
        println!("{guard:?}: {counterexample:?}");
        assert!(counterexample.is_some(), "the model is safe without {guard:?}");
    }
}
