//! Voters that restart on an old, empty or corrupt disk.

use folkring_book::Revision;
use folkring_storage::{FileSystem, MemoryFileSystem};
use folkring_wire::recovery::AcceptanceRequest;
use folkring_wire::{MachineId, Message};

use super::group::{Group, Packet, build_settings};

fn has_type(packet: &Packet, type_code: u8) -> bool {
    format!("{:?}", packet.message).contains(&format!("type_code: {type_code},"))
}

const VOTE_REQUEST: u8 = 6;
const VOTE_RESPONSE: u8 = 7;

fn assert_recovers_with_revision(group: &mut Group, expected: u64) {
    group.blocked_links.clear();
    group.run_until(5_000, |group| group.is_healthy() && group.find_leader().is_some());
    group.run_for(200);
    (0..3).for_each(|index| assert_eq!(group.get_revision(index), Revision(expected)));
}

#[test]
fn voter_that_lost_a_commit_elects_no_leader_without_it() {
    for is_erased in [false, true] {
        let mut group = Group::start(3, build_settings());
        let (old_disk, old_raft_id) =
            (group.members[1].disk.take_snapshot(), group.get_consensus(1).raft_id());
        group.isolate_member(2);
        group.post_offer(0, 0).unwrap();
        group.blocked_links.clear();
        group.isolate_member(0);
        if is_erased {
            group.erase_member(1)
        } else {
            group.roll_back_member(1, &old_disk)
        }
        group.run_for(5_000);
        assert_eq!(group.find_leader(), None);
        assert!(group.describe_problems(2).contains(if is_erased {
            "node 2 has lost its log"
        } else {
            "node 2 has restarted"
        }));
        assert_recovers_with_revision(&mut group, 1);
        assert_eq!(group.get_consensus(1).raft_id() != old_raft_id, is_erased);
    }
}

#[test]
fn voter_initialized_again_on_a_replacement_disk_loses_no_commit() {
    let mut group = Group::start(3, build_settings());
    group.isolate_member(2);
    group.post_offer(0, 0).unwrap();
    group.blocked_links.clear();
    group.isolate_member(0);
    group.members[1].disk = MemoryFileSystem::new(1);
    group.start_member(1, true);
    group.run_for(5_000);
    assert_eq!(group.find_leader(), None);
    assert_recovers_with_revision(&mut group, 1);
}

#[test]
fn recovering_follower_does_not_complete_a_commit_quorum() {
    let mut group = Group::start(3, build_settings());
    group.isolate_member(2);
    group.restart_member(1);
    assert_eq!(group.post_offer(0, 0), None);
    assert_eq!(group.get_consensus(1).log().get_last_index(), group.get_consensus(0).log().get_last_index());
    assert_eq!(group.get_revision(1), Revision(0));
}

#[test]
fn follower_on_an_old_disk_catches_up_under_the_same_leader() {
    let mut group = Group::start(3, build_settings());
    let old_disk = group.members[1].disk.take_snapshot();
    group.post_offer(0, 0).unwrap();
    group.roll_back_member(1, &old_disk);
    // The leader keeps sending the commit index that the previous process acknowledged.
    group.blocked_links.insert((1, 0));
    group.run_for(300);
    assert_recovers_with_revision(&mut group, 1);
    assert_eq!(group.count_events("sequencer_elections_won"), 1);
}

/// Member 0 wins a term and is then rolled back to before it. Returns the term and the votes that elected it.
fn roll_back_after_election(group: &mut Group) -> (u64, Vec<Packet>) {
    group.run_until(1_000, |group| {
        group.get_consensus(2).applied().index() == group.get_consensus(0).log().get_last_index()
    });
    (0..3).for_each(|index| group.restart_member(index));
    let (old_disk, mut votes) = (group.members[0].disk.take_snapshot(), Vec::new());
    group.run_until(1_000, |group| {
        votes.extend(group.packets.iter().filter(|packet| has_type(packet, VOTE_RESPONSE)).cloned());
        group.get_consensus(0).is_leader()
    });
    let term = group.get_consensus(0).term();
    group.packets.clear();
    group.roll_back_member(0, &old_disk);
    (term, votes)
}

#[test]
fn leader_on_an_old_disk_cannot_win_its_term_again() {
    for replays_votes in [false, true] {
        let mut group = Group::start(3, build_settings());
        let (term, votes) = roll_back_after_election(&mut group);
        group.run_until(1_000, |group| group.packets.iter().any(|packet| has_type(packet, VOTE_REQUEST)));
        assert_eq!(group.get_consensus(0).term(), term);
        if replays_votes {
            group.packets = votes;
        }
        group.run_for(50);
        assert!(!group.get_consensus(0).is_leader());
        assert_recovers_with_revision(&mut group, 0);
    }
}

#[test]
fn corrupt_log_is_replaced_by_a_full_copy() {
    let mut group = Group::start(3, folkring_wire::Settings { stream_buffer_bytes: 0, ..build_settings() });
    (0..20).for_each(|_| drop(group.post_offer(0, 0)));
    group.stop_member(1);
    let disk = &group.members[1].disk;
    let file = disk.open_file(&disk.list_files().unwrap()[0]).unwrap();
    file.write_at(200, &[0xa5; 8]).unwrap();
    file.sync().unwrap();
    group.restart_member(1);
    assert_eq!(group.count_events("sequencer_corrupt_log_erased"), 1);
    assert_recovers_with_revision(&mut group, 20);
    let copy = group.read_whole_log(1, None);
    assert!(group.read_whole_log(0, None).starts_with(&copy));
}

#[test]
fn operator_cannot_accept_the_disks_of_a_minority() {
    let mut group = Group::start(3, build_settings());
    (0..3).for_each(|index| group.stop_member(index));
    group.restart_member(2);
    let lost_machines = [MachineId(0), MachineId(1)].into();
    let request = AcceptanceRequest { map: Default::default(), lost_machines, is_confirmed: true };
    let extract = |reply| if let Message::DisksAccepted(result) = reply { Some(result) } else { None };
    // The attempt waits `health_timeout` for the absent nodes.
    let result =
        (0..20).find_map(|_| group.call_member(2, Message::AcceptDisks(request.clone()), extract)).unwrap();
    assert!(result.unwrap_err().contains("only 1 of 3"));
}
