//! All times are virtual.

use folkring_wire::{Message, NodeId};

use super::group::{Group, START_TIME_MS, build_settings};

#[test]
fn writes_resume_within_700_ms_of_a_silent_leader_failure() {
    for voter_count in [3, 5] {
        let mut group = Group::start(voter_count, build_settings());
        group.stop_member(0);
        group.run_until(700, |group| group.find_leader().is_some());
        assert!(group.post_offer(group.find_leader().unwrap(), 0).is_some());
    }
}

/// The certifier's own test shows that its window grows with that revision.
#[test]
fn follower_prefaults_its_spare_window_up_to_the_applied_revision() {
    let mut group = Group::start(3, build_settings());
    (0..3).for_each(|_| assert!(group.post_offer(0, 0).is_some()));
    group.run_for(200);
    let (sequencer, _) = group.get_node(1).as_role::<folkring_sequencer::Sequencer>().unwrap();
    assert_eq!(sequencer.spare_certifier().unwrap().revision().0, 3);
}

#[test]
fn closed_connection_starts_an_election_only_if_a_majority_sees_it() {
    let mut group = Group::start(3, build_settings());
    group.blocked_links.insert((0, 1));
    group.get_node(1).handle_link_down(NodeId(1));
    group.run_for(2_000);
    assert_eq!(group.count_events("sequencer_elections_won"), 1);
    group.stop_member(0);
    group.run_for(2);
    group.get_node(2).handle_link_down(NodeId(1));
    group.run_until(200, |group| group.find_leader().is_some());
}

#[test]
fn commits_whenever_a_majority_is_mutually_connected() {
    let links = [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)];
    for mask in (0..64).filter(|mask| [0, 2, 4].iter().any(|shift| mask >> shift & 3 == 0)) {
        let mut group = Group::start(3, build_settings());
        group.blocked_links.extend((0..6).filter(|bit| mask >> bit & 1 == 1).map(|bit| links[bit]));
        group.run_for(1_200);
        assert!(
            group.find_leader().and_then(|leader| group.post_offer(leader, 0)).is_some(),
            "{:?}",
            group.blocked_links
        );
    }
}

#[test]
fn leader_with_a_slow_or_stalled_disk_keeps_committing_and_hands_over() {
    for disk_delay_ms in [100, 1_000_000] {
        let mut group = Group::start(3, build_settings());
        group.members[0].disk_delay_ms = disk_delay_ms;
        group.run_until(1_000, |group| group.post_offer(0, 0).is_none());
        assert!(group.get_revision(0).0 > 10);
        assert!(group.find_leader().is_some_and(|leader| leader != 0));
    }
}

#[test]
fn slow_disks_on_all_voters_neither_cause_nor_prevent_an_election() {
    let mut group = Group::start(3, build_settings());
    group.members.iter_mut().for_each(|member| member.disk_delay_ms = 900);
    group.run_for(10_000);
    assert_eq!(group.count_events("sequencer_elections_won"), 1);
    group.stop_member(0);
    group.run_until(30_000, |group| group.find_leader().is_some());
}

#[test]
fn deposed_leader_answers_neither_a_write_nor_a_read() {
    let mut group = Group::start(3, build_settings());
    group.isolate_member(0);
    for message in [group.build_post(0, 0), group.build_certify(0, Vec::new())] {
        group.send_message(0, message);
    }
    group.run_for(1_000);
    group.blocked_links.clear();
    group.run_for(1_000);
    assert!(group.is_healthy());
    assert!(!group.replies.iter().any(|reply| matches!(reply, Message::Verdicts(_))));
    // The overwritten entry is still in the deposed leader's file.
    assert!(group.read_whole_log(0, None).iter().all(|batch| batch.transactions.is_empty()));
}

#[test]
fn one_fast_clock_does_not_advance_the_log_time() {
    for index in 0..3 {
        let mut group = Group::start(3, build_settings());
        group.members[index].clock_offset_ms = 3_600_000;
        group.stop_member(if index == 2 { 1 } else { 2 });
        group.run_for(2_000);
        let expected = START_TIME_MS + group.now_ms;
        assert!((expected - 5..=expected).contains(&group.post_offer(0, 0).unwrap().outcomes.log_time));
    }
}

#[test]
fn busy_leader_sends_one_message_per_entry_and_follower() {
    let mut group = Group::start(5, build_settings());
    let (first_index, mut message_count) = (group.get_consensus(0).log().get_last_index(), 0);
    for step in 0..1_000 {
        if step % 4 == 0 {
            let message = group.build_post(0, 0);
            group.send_message(0, message);
        }
        group.run_for(1);
        message_count += group.packets.iter().filter(|packet| packet.from == 0).count() as u64;
    }
    assert!(message_count <= 4 * (group.get_consensus(0).log().get_last_index() - first_index + 1));
}

#[test]
fn saturated_leader_hands_over_once_to_the_least_loaded_voter() {
    let mut group = Group::start(5, folkring_wire::Settings { batch_interval_us: 8_000, ..build_settings() });
    for (index, percent) in [100, 82, 95, 40, 80].into_iter().enumerate() {
        group.get_node(index).context.load_percent = percent;
    }
    for _ in 0..200 {
        group.find_leader().map(|leader| group.post_offer(leader, 0));
        group.run_for(100);
    }
    assert_eq!((group.find_leader(), group.count_events("sequencer_handovers")), (Some(3), 1));
}

#[test]
fn commits_continue_when_both_forwarding_followers_fail() {
    let mut group = Group::start(5, build_settings());
    group.run_for(5_000);
    let forwarded_count = group.count_events("sequencer_forwarded_appends");
    assert!(group.post_offer(0, 0).is_some());
    assert_eq!(group.count_events("sequencer_forwarded_appends"), forwarded_count + 2);
    group.isolate_member(1);
    group.isolate_member(2);
    assert!(group.post_offer(0, 0).is_some());
    assert_eq!(group.count_events("sequencer_elections_won"), 1);
}

#[test]
fn clock_that_was_fast_at_an_earlier_contact_does_not_support_another_fast_clock() {
    for (earlier_index, later_index) in [(1, 2), (2, 1)] {
        let mut group = Group::start(3, build_settings());
        // A restarted follower sends a `Hello` to the other one.
        group.members[earlier_index].clock_offset_ms = 600_000;
        group.restart_member(earlier_index);
        group.run_for(2_000);
        group.members[earlier_index].clock_offset_ms = 0;
        group.run_for(10_000);
        group.members[later_index].clock_offset_ms = 600_000;
        group.stop_member(0);
        group.run_until(2_000, |group| group.find_leader().is_some());
        let log_time = group.post_offer(group.find_leader().unwrap(), 0).unwrap().outcomes.log_time;
        assert_eq!(log_time.saturating_sub(START_TIME_MS + group.now_ms), 0);
    }
}
