//! Messages that decode, but hold a batch that does not.

use folkring_sim::{MILLISECOND, MessageFate};
use folkring_wire::Message;

use crate::fixture::{Fixture, run_scenario};

/// Submits the proposal, and removes the last byte of the first batch that `truncate` accepts.
fn damage_batch_of_proposal(fixture: &mut Fixture, truncate: fn(&mut Message) -> bool) {
    fixture.intercept_messages(MessageFate::Hold, move |envelope| truncate(&mut envelope.message.clone()));
    fixture.submit_proposal(None);
    fixture.run_for(50 * MILLISECOND);
    let mut envelope = fixture.cluster.network.take_held_messages().remove(0);
    truncate(&mut envelope.message);
    fixture.cluster.deliver_message(envelope);
    fixture.run_for(50 * MILLISECOND);
}

macro_rules! truncate_field {
    ($variant:ident.$field:ident) => {
        |message| match message {
            Message::$variant { $field, .. } if !$field.is_empty() => {
                $field.truncate($field.len() - 1);
                true
            }
            _ => false,
        }
    };
}

#[test]
fn truncated_submissions_and_responses_stop_no_node_and_the_loop_clears_once() {
    for truncate in [truncate_field!(Submit.submissions), truncate_field!(Responses.responses)]
        as [fn(&mut Message) -> bool; 2]
    {
        run_scenario(|fixture| {
            damage_batch_of_proposal(fixture, truncate);
            fixture.assert_branch_reached("undecodable_messages");
            fixture.assert_loop_cleared_once();
        });
    }
}

/// The same holds for checks, answers, keys, outcomes and the log; see `journal/bugs/undecodable-batches.md`.
#[test]
#[should_panic(expected = "the payload is complete")]
fn known_issue_truncated_candidates_stop_the_leader() {
    run_scenario(|fixture| damage_batch_of_proposal(fixture, truncate_field!(Certify.candidates)));
}
