//! Searches a model of the wide path with larger bounds than the tests use.
//!
//! Usage: `wide_path watermark|dependencies|without-barrier SHARDS LOG_LENGTH`, or `wide_path thin-leader LOG_LENGTH EVENT_REVISION`

use folkring_model::search_with_threads;
use folkring_model::wide_path::stable_prefix::{Rule, StablePrefixModel};
use folkring_model::wide_path::thin_leader::ThinLeaderModel;

const THREAD_COUNT: usize = 4;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [name, first, second] = &arguments[..] else {
        return Err("expected a model name and two bounds".into());
    };
    let search_stable_prefix = |rule, shard_count: u8, log_length| {
        let model = StablePrefixModel {
            rule,
            shard_count: shard_count.into(),
            log_length,
            is_last_shard_down: false,
            removed_guard: None,
        };
        search_with_threads(model, THREAD_COUNT)
    };
    let search = match (name.as_str(), first.parse()?, second.parse()?) {
        ("watermark", shards @ 2..=3, length @ ..=7) => search_stable_prefix(Rule::Watermark, shards, length),
        ("dependencies", shards @ 2..=3, length @ ..=7) => {
            search_stable_prefix(Rule::Dependencies, shards, length)
        }
        ("without-barrier", shards @ 2..=3, length @ ..=7) => {
            search_stable_prefix(Rule::DependenciesWithoutBarrier, shards, length)
        }
        ("thin-leader", max_log_length, max_event_revision) => {
            let model = ThinLeaderModel { max_log_length, max_event_revision, removed_guard: None };
            search_with_threads(model, THREAD_COUNT)
        }
        _ => {
            return Err(format!(
                "{arguments:?} is no model with valid bounds; SHARDS is 2 or 3, and LOG_LENGTH at most 7"
            )
            .into());
        }
    };
    println!("{arguments:?}: {search:?}");
    search.counterexample.map_or(Ok(()), |(property, _)| Err(format!("violated: {property}").into()))
}
