//! A replica that copies a peer takes over only what is true of the whole shard.

use folkring_book::Operation;
use folkring_gateway::ReadRequest;
use folkring_sim::{MILLISECOND, MessageFate, SECOND, SimulationConfig, Workload};
use folkring_wire::admin::AdminCommand;
use folkring_wire::{Message, ShardId};

use crate::fixture::run_configured_scenario;

/// The messages are not encoded, so a field that serde skips would reach the recipient.
#[test]
fn rebuild_from_the_destination_of_an_unfinished_move_copies_the_whole_history() {
    run_configured_scenario(SimulationConfig::shrink_retention, |fixture| {
        assert!(!fixture.cluster.config.encodes_messages);
        let (slot, member_id, sources) =
            (fixture.offers[0].offer_id.slot(), fixture.offers[0].member_id, fixture.get_replicas());
        let expected = fixture.cancel_first_offer();
        // The sources flush the closed offer to a run, and the sequencers truncate their logs.
        for _ in 0..60 {
            fixture.commit_operation(Operation::Post(Workload::create_terms(member_id, 1)));
            fixture.run_for(50 * MILLISECOND);
        }
        // The destinations copy the slot's runs, but not its offers.
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            sources.contains(&envelope.to)
                && matches!(&envelope.message, Message::Shard(bytes) if format!("{:?}", folkring_shard::ShardMessage::decode(bytes)).contains("ReadPage"))
        });
        let shard_id = ShardId((fixture.cluster.map.get_slot_owner(slot).0 + 1) % 3);
        let command = AdminCommand::MoveSlots { first_slot: slot, last_slot: slot, shard_id };
        fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
        fixture.run_for(2 * SECOND);
        let [rebuilt, peer, _] = *fixture.cluster.map.get_replicas(shard_id);
        assert!(fixture.cluster.get_process_counter(peer, "shard_copied_bytes") > 0);

        fixture.cycle_power([rebuilt]);
        fixture.cluster.get_damaged_disk(rebuilt).wipe_disk();
        fixture.wait_until("the rebuild starts", |simulation| {
            simulation.cluster.get_process_counter(rebuilt, "shard_rebuilds_started") > 0
        });
        fixture.cluster.network.clear_faults();
        fixture.wait_until("the slot has moved", |simulation| {
            simulation.cluster.map.get_slot_owner(slot) == shard_id
        });
        fixture.verify_replicas();
        assert_eq!(fixture.cancel_first_offer(), expected);
    });
}
