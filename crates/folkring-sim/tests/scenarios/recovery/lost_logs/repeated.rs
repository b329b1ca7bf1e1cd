//! The logs are lost again before every shard has followed the previous recovery.

use folkring_book::Operation;
use folkring_protocol::{
    Message,
    stream::{FetchReply, PublisherMessage},
};
use folkring_sim::{MILLISECOND, MessageFate, SECOND, Workload};

use super::{block_log, lose_all_logs, recover_from_shards};
use crate::fixture::{Fixture, carries_log, expect_commit, run_configured_scenario, run_scenario};

/// Recovers the lost logs, while the first offer's shard receives only the messages that `is_delivered` selects from the
/// log, and no shard receives hints.
fn recover_without_first_shard(fixture: &mut Fixture, is_delivered: impl Fn(&Message) -> bool + 'static) {
    let lagging = fixture.get_replicas();
    lose_all_logs(fixture);
    fixture.intercept_messages(MessageFate::Drop, move |envelope| match &envelope.message {
        Message::Hint(_) => true,
        message => carries_log(message) && lagging.contains(&envelope.to) && !is_delivered(message),
    });
    fixture.execute_disk_acceptance().unwrap().unwrap();
    fixture.run_for(3 * SECOND);
}

/// Commits the loop while the first offer's shard receives no log. Returns its revision.
fn commit_partial_loop(fixture: &mut Fixture) -> folkring_book::Revision {
    let lagging = fixture.get_replicas();
    fixture.run_for(SECOND);
    fixture.stall_machine_logs();
    block_log(fixture, lagging.into());
    fixture.submit_proposal(None);
    fixture.run_for(100 * MILLISECOND);
    let revision = fixture.cluster.log.get_last_revision();
    assert!(fixture.cluster.log.find_transaction(revision).unwrap().receipt.is_some());
    revision
}

#[test]
fn shard_that_missed_the_previous_generations_receives_its_loop() {
    for loss_count in [1, 3] {
        run_scenario(|fixture| {
            let revision = commit_partial_loop(fixture);
            let mut commits = Vec::new();
            for _ in 0..loss_count {
                recover_without_first_shard(fixture, |_| false);
                // The other shards acknowledge writes in the new generation.
                let terms = Workload::create_terms(fixture.offers[1].member_id, 1);
                let post = fixture.workload.create_request(Operation::Post(terms));
                commits.push((expect_commit(fixture.execute_write(&post, None)), post));
                fixture.cycle_cluster_power();
            }
            lose_all_logs(fixture);
            recover_from_shards(fixture);
            assert_eq!(expect_commit(fixture.execute_proposal(None)).revision, revision);
            fixture.assert_loop_cleared_once();
            for (expected, post) in commits {
                assert_eq!(expect_commit(fixture.execute_write(&post, None)), expected);
            }
        });
    }
}

#[test]
fn shard_that_received_a_part_of_its_missing_loops_receives_the_rest() {
    run_configured_scenario(
        |config| config.settings.fetch_bytes = 1,
        |fixture| {
            let offers = fixture.post_offers(3);
            let proposal = Operation::Propose(Workload::create_proposal(&offers, 10));
            let second_loop = fixture.workload.create_request(proposal);
            let first_revision = commit_partial_loop(fixture);
            fixture.submit_write(&second_loop, None);
            fixture.run_for(100 * MILLISECOND);
            assert_eq!(fixture.cluster.log.get_last_revision(), first_revision.next());
            // Each reply has one slice. The shard stops after the first loop, at an index of the new generation.
            recover_without_first_shard(fixture, move |message| match message {
                Message::FetchedLog { reply: FetchReply::Batches(slices), .. } => {
                    slices.iter().all(|slice| slice.position.revision <= first_revision)
                }
                message => matches!(message, Message::FromPublisher(PublisherMessage::TooOld { .. })),
            });
            for replica in fixture.get_replicas() {
                assert_eq!(fixture.cluster.get_status(replica).unwrap().revision, first_revision);
            }
            lose_all_logs(fixture);
            recover_from_shards(fixture);
            assert_eq!(
                expect_commit(fixture.execute_write(&second_loop, None)).revision,
                first_revision.next()
            );
            (fixture.offers, fixture.proposal) = (offers, second_loop);
            fixture.assert_loop_cleared_once();
        },
    );
}

#[test]
fn replicas_delete_the_recovered_slices_once_they_have_followed_the_generation() {
    run_scenario(|fixture| {
        let has_files = |fixture: &Fixture| {
            fixture.get_replicas().map(|replica| {
                let names = folkring_storage::FileSystem::list_files(&fixture.cluster.hosts[&replica].disk);
                names.unwrap().iter().any(|name| name.starts_with("recovered-"))
            })
        };
        recover_without_first_shard(fixture, |_| false);
        assert_eq!(has_files(fixture), [true; 3]);
        fixture.cluster.clear_faults();
        fixture.wait_until_healthy();
        fixture.run_for(SECOND);
        assert_eq!(has_files(fixture), [false; 3]);
    });
}
