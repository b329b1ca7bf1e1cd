//! The acknowledgement rule, and the fencing of shards that cannot meet it.

use folkring_book::{Refusal, Revision};
use folkring_keys::{Verdict, resolve_verdicts};
use folkring_test_support::candidates::{encode_cancel, encode_post};
use folkring_wire::certification::VerdictBatch;
use folkring_wire::hints::{HintMessage, HintRange};
use folkring_wire::report::DurableReport;
use folkring_wire::stream::{FetchReply, FetchRequest};
use folkring_wire::{Message, NodeId, Settings, ShardId};

use super::group::{Group, build_settings};

const SLOT_OF_LAST_SHARD: u16 = 4_095;

/// For a batch of one candidate that has not been overwritten, whose verdict then does not depend on its kind.
fn get_verdict(batch: Option<VerdictBatch>) -> Verdict<'static> {
    let (candidate, batch) = (encode_post(0, 0, Revision(0)).leak(), Box::leak(Box::new(batch.unwrap())));
    resolve_verdicts(candidate, &batch.outcomes).next().unwrap()
}

fn get_refusal(batch: Option<VerdictBatch>) -> Option<Refusal> {
    match get_verdict(batch) {
        Verdict::Refused(refusal) => Some(refusal),
        Verdict::Committed { .. } => None,
        verdict => panic!("unexpected {verdict:?}"),
    }
}

/// Posts to the last shard while every shard except the first reports.
fn run_without_first_shard(group: &mut Group, post_count: usize) {
    let replicas: Vec<NodeId> = group.map.shards[1..].iter().flat_map(|shard| shard.replicas).collect();
    for _ in 0..post_count {
        assert_eq!(get_refusal(group.post_offer(0, SLOT_OF_LAST_SHARD)), None);
        group.report_durable(0, &replicas);
    }
}

#[test]
fn verdicts_wait_for_a_majority_of_the_touched_shard() {
    let mut group = Group::start(3, Settings { batch_interval_us: 10_000_000, ..build_settings() });
    let replicas = group.map.shards[0].replicas;
    assert_eq!(group.post_offer(0, 0), None);
    group.report_durable(0, &[replicas[0], replicas[0]]);
    group.run_for(10);
    assert!(group.replies.is_empty());
    group.report_durable(0, &replicas[1..2]);
    group.run_for(1);
    assert!(
        matches!(&group.replies[..], [Message::Verdicts(batch)] if batch.durability.shard_revisions[0] == Revision(1))
    );

    let emptied = DurableReport { replica: replicas[1], incarnation: 1, ..DurableReport::default() };
    group.send_message(0, Message::Durable(vec![emptied]));
    let read = group.build_certify(0, Vec::new());
    assert_eq!(group.call_certify(0, read).unwrap().durability.shard_revisions[0], Revision(0));
}

#[test]
fn durability_follows_verdicts_that_did_not_wait_for_it() {
    let mut group = Group::start(3, build_settings());
    assert_eq!(group.post_offer(0, 0).unwrap().durability.shard_revisions[0], Revision(0));
    group.report_durable(0, &group.map.clone().shards[0].replicas);
    group.run_for(1);
    assert!(
        matches!(&group.replies[..], [Message::Durability(durability)] if durability.shard_revisions[0] == Revision(1))
    );
}

#[test]
fn reports_that_are_ahead_of_the_log_or_on_a_fork_do_not_count() {
    for (index_offset, hash_offset, expected) in [(0, 0, 1), (1_000, 0, 0), (0, 1, 0)] {
        let mut group = Group::start(3, build_settings());
        group.post_offer(0, 0).unwrap();
        let reports = group.map.shards[0].replicas.map(|replica| {
            let mut report = group.build_report(0, replica);
            report.durable_index += index_offset;
            report.durable_hash ^= hash_offset;
            report
        });
        group.send_message(0, Message::Durable(reports.into()));
        let read = group.build_certify(0, Vec::new());
        assert_eq!(group.call_certify(0, read).unwrap().durability.shard_revisions[0], Revision(expected));
    }
}

#[test]
fn validation_that_is_ahead_of_the_log_or_on_a_fork_is_repeated() {
    let mut group = Group::start(3, build_settings());
    for (index_offset, hash_offset, is_committed) in [(0, 0, true), (1_000, 0, false), (0, 1, false)] {
        let (mut post, mut position) = (group.build_post(0, 0), group.get_consensus(0).applied().position);
        position.index += index_offset;
        position.hash ^= hash_offset;
        let Message::Certify { positions, .. } = &mut post else { unreachable!() };
        positions.push(position);
        let verdict = get_verdict(group.call_certify(0, post));
        assert_eq!(matches!(verdict, Verdict::Committed { .. }), is_committed);
        assert_eq!(matches!(verdict, Verdict::Revalidate { .. }), !is_committed);
    }
}

#[test]
fn fenced_shard_refuses_writes_and_a_duplicate_of_a_refused_batch_never_commits() {
    let mut group = Group::start(3, Settings { batch_interval_us: 25_000, ..build_settings() });
    assert_eq!(get_refusal(group.post_offer(0, 0)), None);
    run_without_first_shard(&mut group, 100);
    let refused = group.build_post(0, 0);
    assert_eq!(get_refusal(group.call_certify(0, refused.clone())), Some(Refusal::Unavailable));
    assert!(group.describe_problems(0).contains("shard 0 is fenced"));
    group.report_durable(0, &group.map.clone().shards[0].replicas);
    assert_eq!(group.call_certify(0, refused.clone()), None);
    (0..3).for_each(|index| group.restart_member(index));
    group.run_until(2_000, |group| group.find_leader() == Some(0));
    assert_eq!(group.call_certify(0, refused), None);
    assert_eq!(get_refusal(group.post_offer(0, 0)), None);
}

#[test]
fn full_shard_accepts_only_cancels() {
    let mut group = Group::start(3, build_settings());
    group.post_offer(0, 0).unwrap();
    let reports = group.map.shards[0]
        .replicas
        .map(|replica| DurableReport { is_disk_full: true, ..group.build_report(0, replica) });
    group.send_message(0, Message::Durable(reports.into()));
    assert_eq!(get_refusal(group.post_offer(0, 0)), Some(Refusal::DiskFull));
    let cancel = group.build_certify(0, encode_cancel(1, 1, Revision(1)));
    assert_eq!(get_refusal(group.call_certify(0, cancel)), None);
}

#[test]
fn log_is_kept_for_the_retention_time_and_for_lagging_replicas() {
    for settings in [
        Settings { replica_log_bytes: 0, ..build_settings() },
        Settings { revision_retention_ms: 0, ..build_settings() },
    ] {
        let mut group = Group::start(3, settings);
        run_without_first_shard(&mut group, 200);
        let FetchReply::Batches(batches) = group.fetch_log(1, FetchRequest::AfterRevision(Revision(7)))
        else {
            panic!("the log is truncated")
        };
        assert_eq!((batches[0].previous.revision, batches[0].position.revision), (Revision(7), Revision(8)));
    }
}

#[test]
fn slices_of_a_fenced_shard_survive_truncation_restart_and_snapshot() {
    let mut group = Group::start(
        3,
        Settings { revision_retention_ms: 500, replica_log_bytes: 4 << 10, ..build_settings() },
    );
    (0..3).for_each(|_| drop(group.post_offer(0, 0)));
    run_without_first_shard(&mut group, 200);
    // A replica that copies a peer continues from a stable position.
    assert!(matches!(group.fetch_log(0, FetchRequest::AfterRevision(Revision(1))), FetchReply::Batches(_)));
    let last = group.get_consensus(0).applied().position;
    for witness in group.map.shards[1].replicas {
        let ranges = vec![HintRange { shard_id: ShardId(0), after_index: 0, last }];
        group.get_node(0).handle_message(witness, Message::Hint(HintMessage::Held(ranges)));
    }
    run_without_first_shard(&mut group, 200);
    group.restart_member(1);
    group.run_until(2_000, |group| group.is_healthy());
    group.erase_member(2);
    group.run_until(3_000, |group| group.is_healthy());
    assert!(group.count_events("sequencer_snapshots_installed") > 0);
    for index in 0..3 {
        assert!(matches!(
            group.fetch_log(index, FetchRequest::AfterRevision(Revision(100))),
            FetchReply::Truncated { .. }
        ));
        let slices = group.read_whole_log(index, Some(ShardId(0)));
        let revisions: Vec<_> = slices
            .iter()
            .flat_map(|slice| slice.decode_transactions())
            .map(|transaction| transaction.revision.0)
            .collect();
        assert_eq!(revisions, [1, 2, 3]);
    }
}

/// The first revision of a restore epoch stands for the last writes of the previous release.
#[test]
fn upgraded_leader_certifies_nothing_until_the_earlier_log_is_stable() {
    let mut group = Group::start(3, build_settings());
    let map = std::sync::Arc::make_mut(&mut group.map);
    (map.epoch, map.extension.has_stable_prefix) = (1, false);
    group.packets.clear();
    for index in 0..3 {
        group.members[index].disk = folkring_storage::MemoryFileSystem::new(0);
        group.start_member(index, true);
    }
    group.run_for(1_000);
    let start_revision = group.get_revision(0);
    group.post_offer(0, 0);
    assert!(!group.get_consensus(0).applied().map.extension.has_stable_prefix);
    assert_eq!(group.get_revision(0), start_revision);

    let replicas: Vec<NodeId> = group.map.shards.iter().flat_map(|shard| shard.replicas).collect();
    group.report_durable(0, &replicas);
    group.run_until(100, |group| group.get_consensus(0).applied().map.extension.has_stable_prefix);
    group.post_offer(0, 0);
    assert_eq!(group.get_revision(0), start_revision.next());
}
