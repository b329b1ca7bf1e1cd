//! The notices of offers that are due to expire.

use folkring_wire::map::{JumpKind, TimeJump};
use folkring_wire::{Message, ShardId};

use crate::cluster::{Cluster, create_map, create_settings};
use crate::movement::begin_move;

/// The leader refuses a whole notice while the shard of any of its offers has no majority.
#[test]
fn notice_of_a_slot_moves_destination_has_no_offer_of_the_source() {
    for has_jump in [false, true] {
        let mut cluster = Cluster::new(1, create_map(2), create_settings());
        let expires_at = cluster.generator.log_time + 3_600_000;
        cluster.generator.expires_at = Some(expires_at);
        cluster.start_log();
        cluster.commit_transactions(200);
        begin_move(&mut cluster, ShardId(1));
        cluster.commit_transactions(500);
        cluster.run_for(2_000);
        cluster.generator.log_time = expires_at;
        // Every offer is newer than this jump.
        let jump =
            TimeJump { kind: JumpKind::Start, from: 0, to: expires_at - 1, revision: Default::default() };
        cluster.commit_map(|map| map.extension.time_jump = has_jump.then_some(jump));
        cluster.run_for(2_000);
        assert!(!cluster.received.is_empty());
        for (_, message) in &cluster.received {
            let Message::ExpiryDue(offer_ids) = message else {
                panic!("expected a notice, received {message:?}")
            };
            let owners = Vec::from_iter(offer_ids.iter().map(|id| cluster.map.get_slot_owner(id.slot())));
            assert!(owners.iter().all(|&owner| owner == owners[0]), "a notice has offers of {owners:?}");
        }
    }
}
