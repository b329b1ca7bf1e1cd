//! Keys across failovers, slot moves, rebuilds and the loss of the log. Every run ends with the comparison of all puts
//! with the committed log.

use folkring_book::{
    Effect, MemberId, Offer, OfferStatus, OfferTerms, Operation, Put, PutResult, Reopen, WriteRequest,
};
use folkring_gateway::ReadRequest;
use folkring_sim::{MILLISECOND, MessageFate, RequestIndex, SECOND, Simulation, SimulationConfig, Workload};
use folkring_wire::admin::AdminCommand;
use folkring_wire::{Message, Role, ShardId};

use crate::fixture::{Fixture, carries_log, expect_commit, run_configured_scenario, run_scenario};
use crate::surviving_disks::{lose_log, recover_from_shards};

impl Fixture {
    /// The member of the first offer owns every key.
    fn get_key_owner(&self) -> MemberId {
        self.offers[0].member_id
    }

    fn build_put(&self, offer_key: &str, reopen: Reopen) -> Put {
        let terms = Workload::create_terms(self.get_key_owner(), 100);
        Put { offer_key: offer_key.into(), terms, reopen, ..Put::default() }
    }

    fn create_put_request(&mut self, put: Put) -> WriteRequest {
        self.workload.create_request(Operation::Put(Box::new(put)))
    }

    #[track_caller]
    fn expect_put(&mut self, put: Put, expected: PutResult) -> Offer {
        match self.commit_operation(Operation::Put(Box::new(put))) {
            Effect::Put(put_result, offer) if put_result == expected => offer,
            effect => panic!("expected {expected:?}, got {effect:?}"),
        }
    }

    #[track_caller]
    fn expect_key(&mut self, offer_key: &str, reopen: Reopen, expected: PutResult) -> Offer {
        self.expect_put(self.build_put(offer_key, reopen), expected)
    }

    /// Creates an open key, one that was closed twice, one that has adopted a closed offer, and one with late cancels.
    fn create_keys(&mut self) {
        let member_id = self.get_key_owner();
        self.expect_key("open", Reopen::Never, PutResult::Created);
        let offer_id = self.expect_key("closed", Reopen::Never, PutResult::Created).offer_id;
        self.commit_operation(Operation::ReopenableCancel { member_id, offer_id });
        self.flush_history();
        let offer_id = self.expect_key("closed", Reopen::UnlessCancelled, PutResult::Created).offer_id;
        self.commit_operation(Operation::Cancel { member_id, offer_id });
        self.cancel_first_offer();
        let adopt_offer_id = Some(self.offers[0].offer_id);
        self.expect_put(
            Put { adopt_offer_id, ..self.build_put("adopted", Reopen::Never) },
            PutResult::Closed,
        );
        let offer_id = self.create_filled_key("late").offer_id;
        self.commit_operation(Operation::Cancel { member_id, offer_id });
        self.commit_operation(Operation::Cancel { member_id, offer_id });
    }

    fn create_filled_key(&mut self, offer_key: &str) -> Offer {
        let offer = self.expect_key(offer_key, Reopen::Never, PutResult::Created);
        let Offer { member_id, offer_id, quantity, .. } = offer;
        self.commit_operation(Operation::Fill { member_id, offer_id, quantity });
        offer
    }

    fn submit_operation(&mut self, operation: Operation) -> RequestIndex {
        let (request, gateway) = (self.workload.create_request(operation), self.gateways[0]);
        self.submit_write(&request, Some(gateway))
    }

    #[track_caller]
    fn assert_keys_are_kept(&mut self) {
        self.expect_key("open", Reopen::Never, PutResult::Unchanged);
        for offer_key in ["closed", "adopted", "late"] {
            self.expect_key(offer_key, Reopen::UnlessCancelled, PutResult::Closed);
        }
    }

    /// With [`SimulationConfig::shrink_retention`], the replicas then have the earlier writes only in their files.
    fn flush_history(&mut self) {
        let post = Operation::Post(Workload::create_terms(self.get_key_owner(), 1));
        for _ in 0..40 {
            self.commit_operation(post.clone());
            self.run_for(50 * MILLISECOND);
        }
    }
}

#[test]
fn concurrent_puts_create_one_offer_across_a_failover() {
    for delay in [0, 2 * MILLISECOND, 4 * MILLISECOND, 8 * MILLISECOND] {
        run_scenario(|fixture| {
            let submit_put = |fixture: &mut Fixture| {
                let request = fixture.create_put_request(fixture.build_put("key", Reopen::Always));
                fixture.submit_write(&request, None)
            };
            let mut request_indexes = Vec::from_iter((0..6).map(|_| submit_put(fixture)));
            fixture.run_for(delay);
            fixture.change_leader();
            request_indexes.extend((0..6).map(|_| submit_put(fixture)));
            let effects =
                request_indexes.into_iter().map(|index| expect_commit(fixture.wait_for_result(index)).effect);
            assert_eq!(
                effects.filter(|effect| matches!(effect, Effect::Put(PutResult::Created, _))).count(),
                1
            );
        });
    }
}

/// The counts of stripes and of cache partitions of an inline layout and of a wide one.
const LAYOUTS: [(usize, usize); 2] = [(0, 0), (2, 2)];

#[test]
fn late_cancel_and_concurrent_reopening_take_effect_in_revision_order() {
    for (stripe_count, partition_count) in LAYOUTS {
        let configure = |config: &mut SimulationConfig| config.set_wide_layout(stripe_count, partition_count);
        let mut put_results = std::collections::BTreeSet::new();
        run_configured_scenario(configure, |fixture| {
            for index in 0..24 {
                let offer_key = format!("key-{index}");
                let Offer { member_id, offer_id, .. } = fixture.create_filled_key(&offer_key);
                // The replica then has the key's entry in memory, so the put needs one validation.
                fixture.expect_key(&offer_key, Reopen::Never, PutResult::Closed);
                let put = Operation::Put(Box::new(fixture.build_put(&offer_key, Reopen::UnlessCancelled)));
                let mut operations = [Operation::Cancel { member_id, offer_id }, put];
                operations.rotate_left(index % 2);
                let request_indexes = operations.map(|operation| {
                    fixture.run_for(index as u64 / 2 * MILLISECOND / 4);
                    fixture.submit_operation(operation)
                });
                let mut commits = request_indexes.map(|index| expect_commit(fixture.wait_for_result(index)));
                commits.rotate_left(index % 2);
                let [cancel, put] = commits;
                let expected =
                    if cancel.revision < put.revision { PutResult::Closed } else { PutResult::Created };
                assert!(
                    matches!(put.effect, Effect::Put(result, _) if result == expected),
                    "{put:?} and {cancel:?}"
                );
                put_results.insert(expected);
            }
        });
        assert_eq!(put_results.len(), 2, "only one order has occurred");
    }
}

/// Each cancel is validated while its offer is open, and with an adoption also before the offer has its key.
#[test]
fn cancel_that_loses_to_the_last_fill_keeps_the_key_closed() {
    for (stripe_count, partition_count) in LAYOUTS {
        let configure = |config: &mut SimulationConfig| config.set_wide_layout(stripe_count, partition_count);
        let mut late_counts = [0; 2];
        run_configured_scenario(configure, |fixture| {
            for (index, is_adoption) in [false, true].repeat(4).into_iter().enumerate() {
                let mut put = fixture.build_put(&format!("key-{index}"), Reopen::Never);
                let creation = match is_adoption {
                    true => Operation::Post(put.terms.clone()),
                    false => Operation::Put(Box::new(put.clone())),
                };
                let (Effect::Offer(offer) | Effect::Put(_, offer)) = fixture.commit_operation(creation)
                else {
                    panic!("the result has no offer");
                };
                let Offer { member_id, offer_id, quantity, .. } = offer;
                put.adopt_offer_id = is_adoption.then_some(offer_id);
                let request_indexes = [
                    Operation::Put(Box::new(put.clone())),
                    Operation::Fill { member_id, offer_id, quantity },
                    Operation::Cancel { member_id, offer_id },
                ]
                .map(|operation| fixture.submit_operation(operation));
                let [first_put, ..] = request_indexes.map(|index| fixture.wait_for_result(index));
                if !matches!(expect_commit(first_put).effect, Effect::Put(PutResult::Closed, _)) {
                    let closed =
                        fixture.expect_put(Put { reopen: Reopen::UnlessCancelled, ..put }, PutResult::Closed);
                    late_counts[usize::from(is_adoption)] += u32::from(closed.status == OfferStatus::Filled);
                }
            }
        });
        assert!(!late_counts.contains(&0), "a kind of late cancel has not occurred: {late_counts:?}");
    }
}

#[test]
fn late_cancel_survives_a_failover_and_the_loss_of_the_log() {
    run_scenario(|fixture| {
        fixture.create_keys();
        fixture.change_leader();
        fixture.assert_keys_are_kept();
        let sequencers = fixture.cluster.list_nodes(Role::Sequencer);
        fixture.cycle_cluster_power();
        lose_log(fixture, &sequencers);
        recover_from_shards(fixture);
        fixture.assert_keys_are_kept();
    });
}

#[test]
fn keys_survive_a_restart_a_slot_move_and_rebuilds() {
    run_configured_scenario(SimulationConfig::shrink_retention, |fixture| {
        fixture.create_keys();
        fixture.cycle_cluster_power();
        fixture.assert_keys_are_kept();

        let slot = fixture.get_key_owner().slot();
        let shard_id = ShardId((fixture.cluster.map.get_slot_owner(slot).0 + 1) % 3);
        let command = AdminCommand::MoveSlots { first_slot: slot, last_slot: slot, shard_id };
        fixture.execute_read(ReadRequest::Admin(command), None).unwrap();
        fixture.wait_until("the slot has moved", |simulation| {
            simulation.cluster.map.get_slot_owner(slot) == shard_id
        });
        fixture.assert_keys_are_kept();

        fixture.flush_history();
        for replica in fixture.get_replicas() {
            fixture.cycle_power([replica]);
            fixture.cluster.get_damaged_disk(replica).wipe_disk();
            fixture.run_for(2 * SECOND);
            fixture.wait_until_healthy();
        }
        fixture.assert_branch_reached("shard_rebuilds_started");
        fixture.assert_keys_are_kept();
    });
}

#[test]
fn key_stays_closed_after_its_offer_and_its_request_ids_are_deleted() {
    let configure = |config: &mut SimulationConfig| {
        config.shrink_retention();
        (config.settings.fill_retention_ms, config.settings.id_retention_ms) = (1_000, 40_000);
    };
    run_configured_scenario(configure, |fixture| {
        fixture.workload.id_time_ms = Some(fixture.cluster.get_true_time());
        fixture.create_keys();
        fixture.run_for(60 * SECOND);
        fixture.flush_history();
        fixture.cycle_cluster_power();
        fixture.assert_keys_are_kept();
        let deleted = fixture.expect_key("closed", Reopen::Never, PutResult::Closed);
        assert_eq!((deleted.status, deleted.wants.len()), (OfferStatus::Cancelled, 0));
        fixture.expect_key("closed", Reopen::Always, PutResult::Created);
    });
}

#[test]
fn put_expires_a_due_offer_that_no_replica_has_reported() {
    run_scenario(|fixture| {
        fixture.intercept_messages(MessageFate::Drop, |envelope| {
            matches!(envelope.message, Message::ExpiryDue(_))
        });
        let put = fixture.build_put("key", Reopen::Never);
        let terms =
            OfferTerms { expires_at: Some(fixture.cluster.get_true_time() + 500), ..put.terms.clone() };
        fixture.expect_put(Put { terms, ..put }, PutResult::Created);
        fixture.run_for(SECOND);
        assert_eq!(fixture.expect_key("key", Reopen::Never, PutResult::Closed).status, OfferStatus::Expired);
    });
}

/// A loop carries a copy of the put that created its offer to other shards, but none of the cancel before that put.
#[test]
fn loss_of_the_log_cannot_keep_a_reopening_without_the_cancel_before_it() {
    run_scenario(|fixture| {
        fixture.workload.id_time_ms = Some(fixture.cluster.get_true_time());
        let Offer { member_id, offer_id, .. } = fixture.expect_key("key", Reopen::Never, PutResult::Created);
        fixture.run_for(SECOND);
        // Only the first replica receives the log, and it answers every validation.
        let [current, lagging @ ..] = fixture.get_replicas();
        let machine_logs = lagging.map(|replica| fixture.cluster.map.find_machine_log(replica).unwrap());
        machine_logs.iter().for_each(|&machine_log| fixture.cluster.set_disk_stalled(machine_log, true));
        fixture.intercept_messages(MessageFate::Drop, move |envelope| {
            matches!(envelope.message, Message::Hint(_))
                || lagging.contains(&envelope.to)
                    && (carries_log(&envelope.message)
                        || matches!(envelope.message, Message::Validate { .. }))
        });
        let (gateway, reopening) = (Some(fixture.gateways[0]), fixture.build_put("key", Reopen::Always));
        for operation in [Operation::Cancel { member_id, offer_id }, Operation::Put(Box::new(reopening))] {
            let request = fixture.workload.create_request(operation);
            fixture.submit_write(&request, gateway);
            fixture.run_for(40 * MILLISECOND);
        }
        let newest = fixture.cluster.log.offers.values().next_back().unwrap()[0].clone();
        assert_eq!(fixture.cluster.log.find_offer(offer_id).unwrap().status, OfferStatus::Cancelled);
        if newest.offer_id != offer_id {
            let offers = [newest, fixture.offers[1].clone(), fixture.offers[2].clone()];
            let request =
                fixture.workload.create_request(Operation::Propose(Workload::create_proposal(&offers, 1)));
            fixture.submit_write(&request, gateway);
        }
        let (lookup, Simulation { clients, cluster, .. }) =
            (ReadRequest::Key { member_id, offer_key: "key".into() }, &mut **fixture);
        let read_id = clients.submit_read(cluster, lookup, gateway);
        // The replicas of the other shards sync the loop.
        fixture.run_for(450 * MILLISECOND);
        assert_eq!(fixture.clients.get_read_result(read_id), None, "a lookup has shown an unstable cancel");
        let sequencers = fixture.cluster.list_nodes(Role::Sequencer);
        fixture.cycle_cluster_power();
        let current_machine_log = fixture.cluster.map.find_machine_log(current).unwrap();
        lose_log(fixture, &[&sequencers[..], &[current, current_machine_log]].concat());
        machine_logs.iter().for_each(|&machine_log| fixture.cluster.set_disk_stalled(machine_log, false));
        recover_from_shards(fixture);
    });
}
