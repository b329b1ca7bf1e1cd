//! The wide path keeps its promises with all of its guards, and breaks the named one without each guard.
//! Run with `--nocapture` to print the counterexamples.

use std::fmt::Debug;

use folkring_model::progress::search_progress;
use folkring_model::{SearchResult, search_breadth_first, search_violation};

fn assert_no_counterexample(name: impl Debug, search: SearchResult) {
    println!("{name:?}: {search:?}");
    assert_eq!(search.counterexample, None, "{name:?}");
}

fn assert_counterexample(guard: impl Debug, search: SearchResult) {
    println!("without {guard:?}: {search:?}");
    assert!(search.counterexample.is_some(), "{guard:?} is not necessary");
}

mod stable_prefix {
    use folkring_model::wide_path::stable_prefix::{Guard, Rule, StablePrefixModel};

    use super::*;

    const IS_KEPT: &str = "an acknowledged write is kept";
    const IS_SERIAL: &str = "the recovered history is serial";

    fn create_model(rule: Rule, removed_guard: Option<Guard>) -> StablePrefixModel {
        StablePrefixModel { rule, shard_count: 2, log_length: 3, is_last_shard_down: false, removed_guard }
    }

    #[test]
    fn each_rule_is_safe_with_every_guard() {
        for rule in [Rule::Watermark, Rule::Dependencies, Rule::DependenciesWithoutBarrier] {
            let model = create_model(rule, None);
            for model in [StablePrefixModel { shard_count: 3, log_length: 2, ..model }, model] {
                assert_no_counterexample(&model, search_breadth_first(model.clone()));
            }
        }
    }

    #[test]
    fn both_rules_need_the_common_guards() {
        for rule in [Rule::Watermark, Rule::Dependencies] {
            for (guard, property) in [
                (Guard::AwaitEveryPart, IS_KEPT),
                (Guard::AwaitEveryHintPart, "a shown version is kept"),
                (Guard::ReleaseSyncedHints, "a shown version is kept"),
                (Guard::StableOnEveryShard, "a transaction is whole or absent"),
                (Guard::ApplyStablePrefix, IS_SERIAL),
                (Guard::AwaitOwnShards, "an acknowledged write is on its own shards"),
                (Guard::AwaitStablePrefix, IS_KEPT),
                (Guard::ShowStablePrefix, "a rejection is final"),
                (Guard::ShowStablePrefix, "a shown version is kept"),
                (Guard::CutFromSlices, IS_KEPT),
                (Guard::PauseSurveyedShards, IS_KEPT),
            ] {
                assert_counterexample(
                    (rule, guard),
                    search_violation(create_model(rule, Some(guard)), property),
                );
            }
        }
    }

    #[test]
    fn only_the_dependency_rule_needs_four_more_guards() {
        for (guard, property) in [
            (Guard::TransitiveDependencies, IS_KEPT),
            (Guard::UnchangedDependsOnAll, IS_SERIAL),
            (Guard::DropDependents, IS_SERIAL),
            (Guard::KeepIndependents, IS_KEPT),
        ] {
            assert_counterexample(
                guard,
                search_violation(create_model(Rule::Dependencies, Some(guard)), property),
            );
            assert_no_counterexample(guard, search_breadth_first(create_model(Rule::Watermark, Some(guard))));
        }
    }

    #[test]
    fn shard_without_majority_stops_only_its_own_writes() {
        for rule in [Rule::Watermark, Rule::Dependencies] {
            let model =
                StablePrefixModel { shard_count: 3, is_last_shard_down: true, ..create_model(rule, None) };
            for guard in [Guard::SyncBeforeApply, Guard::StoreHints] {
                let search = search_progress(StablePrefixModel { removed_guard: Some(guard), ..model });
                assert_counterexample((rule, guard), search);
            }
            assert_no_counterexample(rule, search_progress(model));
        }
    }
}

mod thin_leader {
    use folkring_model::wide_path::thin_leader::{Guard, ThinLeaderModel};

    use super::*;

    const IS_SERIAL: &str = "a commit equals the serial one";
    const IS_FINAL: &str = "a rejection is final";
    const HAS_CAUSE: &str = "a rejection has a cause";
    const IS_UNIQUE: &str = "an id commits at most once";

    fn create_model(removed_guard: Option<Guard>) -> ThinLeaderModel {
        ThinLeaderModel { max_log_length: 3, max_event_revision: 2, removed_guard }
    }

    #[test]
    fn decisions_are_serial_with_every_guard() {
        assert_no_counterexample("all guards", search_breadth_first(create_model(None)));
    }

    #[test]
    fn removing_any_guard_gives_a_counterexample() {
        for (guard, property) in [
            (Guard::IdNoOlderThanCause, IS_FINAL),
            (Guard::IdBeforeOffers, IS_FINAL),
            (Guard::FingerprintOnlyRevalidates, HAS_CAUSE),
            (Guard::WholeOfferIds, IS_SERIAL),
            (Guard::OldestLookup, IS_SERIAL),
            (Guard::OldestLookup, IS_UNIQUE),
            (Guard::ShortLegPrecedesBatch, HAS_CAUSE),
            (Guard::ShortLegStatesFill, "no write loses because its offer is busy"),
            (Guard::ChainReachesValidation, IS_SERIAL),
            (Guard::InheritWants, IS_SERIAL),
            (Guard::LogTemporaryRejections, IS_FINAL),
            (Guard::FloorAtLogEnd, IS_SERIAL),
            (Guard::UnknownBeforeCopy, IS_UNIQUE),
            (Guard::CacheOfOwnGeneration, IS_FINAL),
            (Guard::EmptyWindowInNewGeneration, IS_SERIAL),
            (Guard::HaltFromProposal, "only cancels follow a halt"),
            (Guard::BatchDeadline, IS_SERIAL),
            (Guard::DryRunAfterReadRevision, "a valid dry run was valid after its arrival"),
        ] {
            assert_counterexample(guard, search_violation(create_model(Some(guard)), property));
        }
    }
}

mod stripe {
    use folkring_model::wide_path::stripe::{Guard, StripeModel};

    use super::*;

    const SURVIVES: &str = "a needed body survives one failure at a time";
    const HAS_BYTES: &str = "every consumer receives the ordered bytes";

    #[test]
    fn body_is_safe_with_every_guard() {
        for max_failed_server_count in [1, 3] {
            let model = StripeModel { max_failed_server_count, removed_guard: None };
            assert_no_counterexample(model, search_breadth_first(model));
        }
    }

    #[test]
    fn removing_any_guard_gives_a_counterexample() {
        for (guard, property) in [
            (Guard::SyncBeforeConfirmation, SURVIVES),
            (Guard::TwoConfirmations, SURVIVES),
            (Guard::NameByHash, HAS_BYTES),
            (Guard::InputsFromEntry, HAS_BYTES),
            (Guard::RefuseBeforeHorizon, SURVIVES),
            (Guard::CommittedHorizon, SURVIVES),
            (Guard::RetainUntilStable, SURVIVES),
            (Guard::RefillBeforeHealthy, SURVIVES),
            (Guard::HorizonBeforeHealthy, SURVIVES),
        ] {
            let model = StripeModel { max_failed_server_count: 1, removed_guard: Some(guard) };
            assert_counterexample(guard, search_violation(model, property));
        }
    }

    /// A recovery is enabled only after three failures, so this also shows that two failures need none.
    #[test]
    fn lost_stripe_does_not_stop_the_others_for_good() {
        let create_model = |removed_guard| StripeModel { max_failed_server_count: 3, removed_guard };
        assert_no_counterexample("all guards", search_progress(create_model(None)));
        for guard in
            [Guard::ProxyRetainsBody, Guard::CatchUpFromHints, Guard::SkipEmptyParts, Guard::RecoverLostBody]
        {
            assert_counterexample(guard, search_progress(create_model(Some(guard))));
        }
    }
}

mod body_bounds {
    use folkring_model::wide_path::body_bounds::{BodyBoundsModel, Guard};

    use super::*;

    #[test]
    fn no_needed_body_is_deleted_with_every_guard() {
        assert_no_counterexample("all guards", search_breadth_first(BodyBoundsModel { removed_guard: None }));
    }

    #[test]
    fn removing_any_guard_gives_a_counterexample() {
        for guard in [
            Guard::RefuseBeforeHorizon,
            Guard::HorizonFromCommits,
            Guard::HorizonAtTermStart,
            Guard::CountNextEntry,
            Guard::AwaitTruncation,
            Guard::TruncateOnlyStable,
            Guard::SkipIndexes,
        ] {
            let model = BodyBoundsModel { removed_guard: Some(guard) };
            assert_counterexample(guard, search_violation(model, "only a stable entry names a deleted body"));
        }
    }
}

mod hedged_write {
    use folkring_model::wide_path::hedged_write::{Guard, HedgedWriteModel};

    use super::*;

    #[test]
    fn refusal_has_no_effect_with_every_guard() {
        assert_no_counterexample(
            "all guards",
            search_breadth_first(HedgedWriteModel { removed_guard: None }),
        );
    }

    #[test]
    fn removing_any_guard_gives_a_counterexample() {
        for guard in
            [Guard::CertifyNameOnce, Guard::TermInBody, Guard::RefuseByVerdictOnly, Guard::RefuseEveryCopy]
        {
            assert_counterexample(
                guard,
                search_breadth_first(HedgedWriteModel { removed_guard: Some(guard) }),
            );
        }
    }
}

mod map_change {
    use folkring_model::wide_path::map_change::{Guard, MapChangeModel};

    use super::*;

    #[test]
    fn slot_move_is_safe_and_ends_with_every_guard() {
        assert_no_counterexample("safety", search_breadth_first(MapChangeModel { removed_guard: None }));
        assert_no_counterexample("progress", search_progress(MapChangeModel { removed_guard: None }));
    }

    #[test]
    fn removing_any_guard_gives_a_counterexample() {
        let create_model = |guard| MapChangeModel { removed_guard: Some(guard) };
        for (guard, property) in [
            (Guard::MoveTouchesBothShards, "the slot's owner has every shown write"),
            (Guard::MoveTouchesBothShards, "a replaced version exists"),
            (Guard::ReplyAwaitsShard, "an acknowledged map is kept"),
        ] {
            assert_counterexample(guard, search_violation(create_model(guard), property));
        }
        let guard = Guard::MapWithoutTransactions;
        assert_counterexample(guard, search_progress(create_model(guard)));
    }
}
