//! The notices of offers that are due to expire.

use folkring_wire::map::TimeRewind;
use folkring_wire::{Message, ShardId};

use crate::cluster::{Cluster, create_map, create_settings};
use crate::movement::begin_move;

/// The leader refuses a whole notice while the shard of any of its offers has no majority.
#[test]
fn notice_of_a_slot_moves_destination_has_no_offer_of_the_source() {
    for is_rewound in [false, true] {
        let mut cluster = Cluster::new(1, create_map(2), create_settings());
        let expires_at = cluster.generator.log_time + 3_600_000;
        cluster.generator.expires_at = Some(expires_at);
        cluster.start_log();
        cluster.commit_transactions(200);
        begin_move(&mut cluster, ShardId(1));
        cluster.commit_transactions(500);
        cluster.run_for(2_000);
        let rewind = TimeRewind { revision: cluster.get_revision(), log_time: expires_at };
        if is_rewound {
            cluster.commit_map(|map| map.extension.time_rewinds.add_rewind(rewind));
        } else {
            cluster.generator.log_time = expires_at;
            cluster.commit_batch(0, None);
        }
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
