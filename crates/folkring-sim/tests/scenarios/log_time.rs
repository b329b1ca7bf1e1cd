//! The time of log entries, by which offers expire.

use folkring_book::Effect;
use folkring_protocol::Message;
use folkring_sim::{MILLISECOND, MessageFate};

use crate::fixture::{Fixture, expect_commit, run_scenario};

#[test]
fn delayed_messages_of_followers_do_not_delay_the_log_time() {
    run_scenario(|fixture| {
        let leader = fixture.list_sequencers()[0];
        fixture.intercept_messages(MessageFate::DeliverAndHold, move |envelope| {
            envelope.to == leader && matches!(envelope.message, Message::Sequencer(_))
        });
        fixture.run_for(100 * MILLISECOND);
        let delayed = fixture.cluster.network.take_held_messages();
        let run_step = |fixture: &mut Fixture| {
            delayed.iter().for_each(|envelope| fixture.cluster.deliver_message(envelope.clone()));
            fixture.run_for(MILLISECOND / 10);
        };
        (0..500).for_each(|_| run_step(fixture));
        let (sent_at, request_index) = (fixture.cluster.get_true_time(), fixture.submit_proposal(None));
        (0..200).for_each(|_| run_step(fixture));
        let Effect::Receipt(receipt) = expect_commit(fixture.wait_for_result(request_index)).effect else {
            panic!("a loop returned no receipt")
        };
        assert!(
            receipt.committed_at + 3 >= sent_at,
            "committed_at {}, sent_at {sent_at}",
            receipt.committed_at
        );
    });
}
