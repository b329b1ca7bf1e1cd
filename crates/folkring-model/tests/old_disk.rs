//! The old-disk rule is safe with all of its guards and unsafe without any one of them.
//! Run with `--nocapture` to print the shortest counterexamples.

use folkring_model::old_disk::{Action, Guard, OldDiskModel};
use folkring_model::{search_breadth_first, search_with_symmetry};
use stateright::Model;

const MODEL: OldDiskModel = OldDiskModel {
    voter_count: 3,
    max_term: 2,
    max_entry_count: 2,
    max_restart_count: 1,
    max_delayed_count: 0,
    max_copy_count: 0,
    has_supervisors: false,
    has_disk_losses: false,
    removed_guard: None,
};

fn assert_guards_are_necessary_and_sufficient(model: OldDiskModel, guards: &[Guard]) {
    let search = search_with_symmetry(model);
    println!("{model:?}: {search:?}");
    assert_eq!(search.counterexample, None);
    for &guard in guards {
        let search = search_breadth_first(OldDiskModel { removed_guard: Some(guard), ..model });
        println!("without {guard:?}: {search:?}");
        assert!(search.counterexample.is_some(), "{guard:?} is not necessary in {model:?}");
    }
}

#[test]
fn quorums_need_an_extra_member_until_a_new_entry_commits() {
    use Guard::*;
    let guards =
        [ExtraElectionMember, ExtraCommitMember, ExtraReadMember, RecoveryEntryCommitted, RecoveryEntryNew];
    assert_guards_are_necessary_and_sufficient(OldDiskModel { max_entry_count: 3, ..MODEL }, &guards);
}

#[test]
fn only_one_disk_may_be_old_at_a_time() {
    assert_guards_are_necessary_and_sufficient(
        OldDiskModel { max_restart_count: 2, ..MODEL },
        &[Guard::SingleRollback],
    );
}

#[test]
fn restarted_leader_must_not_lead_its_old_term_again() {
    assert_guards_are_necessary_and_sufficient(
        OldDiskModel { max_delayed_count: 1, ..MODEL },
        &[Guard::UnusedTerm, Guard::IncarnationCheck],
    );
}

#[test]
fn supervisor_confirms_only_a_disk_with_every_promise_of_a_recovered_process() {
    assert_guards_are_necessary_and_sufficient(
        OldDiskModel { has_supervisors: true, max_restart_count: 2, ..MODEL },
        &[Guard::MarkedVote, Guard::MarkedEntry, Guard::MarkAfterRecovery],
    );
}

#[test]
fn copy_from_before_a_rebuild_may_vote_but_an_empty_disk_may_not() {
    assert_guards_are_necessary_and_sufficient(
        OldDiskModel { has_disk_losses: true, max_restart_count: 2, ..MODEL },
        &[Guard::ProvenRollback],
    );
}

#[test]
fn cold_start_recovers_every_voter_without_an_operator() {
    use Action::*;
    let actions = [
        Restart(0),
        Restart(1),
        Restart(2),
        Campaign(0),
        Call(0, 1),
        Call(0, 2),
        Propose(0),
        Call(0, 1),
        Call(0, 2),
    ];
    let initial = MODEL.init_states().remove(0);
    let state = actions.into_iter().try_fold(initial, |state, action| MODEL.next_state(&state, action));
    assert_eq!(state.unwrap().count_recovering_voters(), 0);
}
