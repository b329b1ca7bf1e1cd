//! The logs are lost again before every shard has followed the previous recovery.

use folkring_book::Operation;
use folkring_sim::{CrashKind, MILLISECOND, MessageFate, SECOND, SimulationConfig, Workload};
use folkring_storage::FileSystem;
use folkring_wire::Message;
use folkring_wire::stream::{FetchReply, PublisherMessage};

use super::{block_log, list_replicas, lose_all_logs, recover_from_shards};
use crate::fixture::{Fixture, carries_log, expect_commit, run_configured_scenario, run_scenario};
use crate::stable_prefix::{commit_loop_on_lost_version, read_filled_quantities};
use crate::surviving_disks::lose_log;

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

/// Leaves the disks as after a recovery by release 0.2.0, whose replicas stored no slices.
fn delete_recovered_slices(fixture: &mut Fixture) {
    for replica in list_replicas(fixture) {
        fixture.cycle_power([replica]);
        let disk = &fixture.cluster.hosts[&replica].disk;
        for name in disk.list_files().unwrap().iter().filter(|name| name.starts_with("recovered-")) {
            disk.remove_file(name).unwrap();
        }
        disk.sync_directory().unwrap();
    }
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
fn acknowledged_loop_is_kept_if_its_shard_missed_the_previous_generation() {
    run_scenario(|fixture| {
        let (sequencers, lagging) = (fixture.list_sequencers(), fixture.cluster.map.shards[0].replicas);
        let original = expect_commit(fixture.execute_proposal(None));
        fixture.run_for(SECOND);
        lose_log(fixture, &sequencers);
        fixture.stall_machine_logs();
        block_log(fixture, lagging.into());
        fixture.execute_disk_acceptance().unwrap().unwrap();
        fixture.run_for(3 * SECOND);
        lose_log(fixture, &sequencers);
        fixture.cluster.clear_faults();
        fixture.run_for(2 * SECOND);
        let result = fixture.execute_disk_acceptance().unwrap();
        assert_eq!(result.err(), None, "the command succeeds because every storage disk is intact");
        assert_eq!(expect_commit(fixture.execute_proposal(None)), original);
    });
}

#[test]
fn shard_that_missed_the_previous_generations_receives_its_loop() {
    verify_missed_generations(|_| {});
}

#[test]
fn shard_that_missed_the_previous_generations_receives_its_loop_without_stored_slices() {
    verify_missed_generations(delete_recovered_slices);
}

fn verify_missed_generations(change_disks: fn(&mut Fixture)) {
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
                change_disks(fixture);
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
    verify_partly_received_loops(|_| {});
}

#[test]
fn shard_that_received_a_part_of_its_missing_loops_receives_the_rest_without_stored_slices() {
    verify_partly_received_loops(delete_recovered_slices);
}

fn verify_partly_received_loops(change_disks: fn(&mut Fixture)) {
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
            change_disks(fixture);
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
                let names = fixture.cluster.hosts[&replica].disk.list_files();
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

/// The logs are lost directly after an acknowledgement, so the machine logs end with unconfirmed writes.
#[test]
fn workload_is_kept_if_a_shard_missed_the_previous_generation_and_has_no_stored_slices() {
    for lagging_request_count in [0, 50] {
        run_scenario(|fixture| {
            fixture.run_workload(150, MILLISECOND);
            let lagging = fixture.get_replicas();
            // Only another shard can prove that the last synced write was committed, so that write must touch one.
            expect_commit(fixture.execute_proposal(None));
            if lagging_request_count > 0 {
                fixture.stall_machine_logs();
                block_log(fixture, lagging.into());
                fixture.run_workload(lagging_request_count, MILLISECOND);
            }
            recover_without_first_shard(fixture, |_| false);
            fixture.run_workload(50, MILLISECOND);
            delete_recovered_slices(fixture);
            lose_all_logs(fixture);
            recover_from_shards(fixture);
        });
    }
}

/// Only one replica has the loop. It is down during the first recovery, which therefore drops the loop. The logs are
/// then lost again. Returns the loop's revision.
fn lose_logs_after_dropped_loop(fixture: &mut Fixture) -> folkring_book::Revision {
    let (holder, mut others) = (fixture.get_replicas()[0], list_replicas(fixture));
    others.retain(|&replica| replica != holder);
    fixture.stall_machine_logs();
    block_log(fixture, others);
    fixture.submit_proposal(None);
    fixture.run_for(SECOND / 5 + 20 * MILLISECOND);
    let revision = fixture.cluster.log.get_last_revision();
    assert_eq!(fixture.cluster.get_logged_revision(holder), Some(revision));
    fixture.cluster.crash_node(holder, CrashKind::Kill);
    recover_without_first_shard(fixture, |_| false);
    delete_recovered_slices(fixture);
    lose_all_logs(fixture);
    revision
}

#[test]
fn shard_without_stored_slices_does_not_keep_a_loop_that_the_previous_recovery_dropped() {
    let fixture = &mut super::create_fixture();
    let revision = lose_logs_after_dropped_loop(fixture);
    let error = fixture.execute_disk_acceptance().unwrap().unwrap_err();
    assert!(error.contains(&format!("has dropped its entry at revision {revision}")), "{error}");
    assert!(
        error.contains("every sequencer and replica has answered") && !error.contains("missing"),
        "{error}"
    );
}

/// Every storage disk is intact, so the command should continue without the dropped loop.
#[test]
#[should_panic(expected = "has dropped its entry at revision")]
fn known_issue_recovery_is_refused_if_a_shard_without_stored_slices_has_a_dropped_loop() {
    let fixture = &mut super::create_fixture();
    lose_logs_after_dropped_loop(fixture);
    recover_from_shards(fixture);
    fixture.recover_and_verify();
}

/// Every storage disk is intact, but no other shard has the last write of the machine logs. About one seed in twelve gets there.
#[test]
#[should_panic(expected = "no disk shows whether it was committed")]
fn known_issue_recovery_is_refused_if_a_shard_without_stored_slices_ends_with_an_unconfirmed_write() {
    for seed in 0..100 {
        let fixture = &mut Fixture::new(SimulationConfig::new(seed, 3, 3));
        fixture.run_workload(150, MILLISECOND);
        let lagging = fixture.get_replicas();
        fixture.stall_machine_logs();
        block_log(fixture, lagging.into());
        fixture.run_workload(50, MILLISECOND);
        recover_without_first_shard(fixture, |_| false);
        fixture.run_workload(50, MILLISECOND);
        delete_recovered_slices(fixture);
        lose_all_logs(fixture);
        recover_from_shards(fixture);
    }
}

/// Two intact replicas should suffice, but nothing proves that the third did not follow the previous generation.
#[test]
#[should_panic(expected = "is absent or empty")]
fn known_issue_recovery_is_refused_if_a_shard_without_stored_slices_has_lost_one_disk() {
    run_scenario(|fixture| {
        commit_partial_loop(fixture);
        recover_without_first_shard(fixture, |_| false);
        delete_recovered_slices(fixture);
        let replica = fixture.get_replicas()[0];
        fixture.cluster.get_damaged_disk(replica).wipe_disk();
        lose_all_logs(fixture);
        recover_from_shards(fixture);
    });
}

#[test]
fn refusal_names_the_stopped_replica_of_a_shard_without_stored_slices() {
    run_scenario(|fixture| {
        commit_partial_loop(fixture);
        recover_without_first_shard(fixture, |_| false);
        delete_recovered_slices(fixture);
        let replica = fixture.get_replicas()[0];
        fixture.cluster.crash_node(replica, CrashKind::Kill);
        lose_all_logs(fixture);
        let error = fixture.execute_disk_acceptance().unwrap().unwrap_err();
        assert!(error.contains(&format!("replica node {replica} is absent or empty")), "{error}");
        assert!(error.contains("start the missing nodes"), "{error}");
        fixture.cluster.restart_node(replica);
        fixture.run_for(2 * SECOND);
        recover_from_shards(fixture);
    });
}

/// Without hints nothing becomes stable, so the other shards neither apply nor truncate their logs.
#[test]
fn shard_without_stored_slices_is_recovered_although_it_is_behind_the_retention() {
    run_configured_scenario(SimulationConfig::shrink_retention, |fixture| {
        commit_partial_loop(fixture);
        recover_without_first_shard(fixture, |_| false);
        for _ in 0..10 {
            super::commit_large_posts(fixture, 1);
            fixture.run_for(SECOND);
        }
        delete_recovered_slices(fixture);
        lose_all_logs(fixture);
        recover_from_shards(fixture);
    });
}

/// The second shard has synced the loop, and learns from the map that the first recovery has dropped it.
#[test]
fn shard_without_stored_slices_drops_what_depends_on_a_revision_after_the_previous_cut() {
    run_scenario(|fixture| {
        commit_loop_on_lost_version(fixture, 10);
        fixture.cycle_cluster_power();
        fixture.offers.swap(0, 1);
        recover_without_first_shard(fixture, |_| false);
        delete_recovered_slices(fixture);
        lose_all_logs(fixture);
        recover_from_shards(fixture);
        assert_eq!(read_filled_quantities(fixture), [0, 0, 0]);
    });
}
