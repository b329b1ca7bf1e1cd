//! The machine log: one sync per entry for all shard replicas of a machine.
//!
//! It syncs the machine's slice of each entry, usually before the entry commits, and reports for the replicas.
//! They receive the entry once it is committed, apply it once it is stable, and write their own logs a few times per second. So a replica's durable
//! state is its own disk followed by the slices in the `store`:
//!
//! ```text
//! replica's disk   ... 40
//! machine log             41 42 43 (44)      reported: 44, which counts once it has committed
//! ```
//!
//! The stored slices are read only if the sequencers lose their log or a stripe loses a body. In every other respect this node is a
//! [`Relay`]. See `journal/machine-log.md`.

mod replicas;
mod store;
#[cfg(test)]
pub(crate) mod tests;

use std::time::Duration;

use folkring_role::{Context, DiskCompletion, NodeConfig, RoleMachine};
use folkring_storage::Result;
use folkring_stream::relay::Relay;
use folkring_wire::batch::{CommittedBatch, Control};
use folkring_wire::message::PROMPT_DELIVERY_DURATION;
use folkring_wire::recovery::{Suffix, SuffixEntry};
use folkring_wire::status::RoleStatus;
use folkring_wire::{Instant, Message, NodeId};

use self::replicas::LocalReplicas;
use self::store::{Slice, SliceStore};

/// Under load, replicas receive their slices at this interval, or every second tick if that is longer.
const MIN_DELIVERY_INTERVAL: Duration = Duration::from_millis(4);

pub struct MachineLog {
    relay: Relay,
    store: SliceStore,
    replicas: LocalReplicas,
    /// The last committed entry had several transactions, and the replicas have not received it.
    is_busy: bool,
    /// Since when its delivery has waited only for a write.
    held_since: Instant,
    prompt_until: Instant,
    next_delivery_at: Instant,
    /// Until this time a newer stable revision waits for the next entry, unless a replica needs it promptly.
    next_entry_due_at: Instant,
}

impl MachineLog {
    pub fn open(context: &mut Context, config: &NodeConfig) -> Result<Self> {
        Ok(Self {
            relay: Relay::new(context),
            store: SliceStore::open(context, &config.file_system)?,
            replicas: LocalReplicas::default(),
            is_busy: false,
            held_since: Instant::NEVER,
            prompt_until: Instant::default(),
            next_delivery_at: Instant::default(),
            next_entry_due_at: Instant::default(),
        })
    }

    /// What follows the disk of `replica`, which ends at `position` under the map with `map_version`.
    pub fn read_suffix(
        &self,
        replica: NodeId,
        position: folkring_wire::batch::Position,
        map_version: u64,
    ) -> Suffix {
        self.store.read_suffix(replica, position, map_version)
    }

    fn store_new_batches(&mut self, context: &mut Context) {
        let Self { relay, store, replicas, is_busy, next_entry_due_at, .. } = self;
        let store_batch =
            |store: &mut SliceStore, context: &Context, batch: &CommittedBatch, term, map_version| {
                // The replicas are selected by the newest map, so that map must also have selected the slots.
                if map_version == context.map().version && !store.contains_index(batch.position.index) {
                    let entry = SuffixEntry { batch: batch.clone(), unconfirmed_term: term };
                    let replicas = replicas.list_covered(context, store);
                    store.append_slice(context, Slice { entry, map_version, replicas });
                }
            };
        relay.receive_log(context, |context, batch, map_version| {
            (*is_busy, *next_entry_due_at) =
                (batch.has_several_transactions(), context.now + MIN_DELIVERY_INTERVAL);
            store.record_commit(context, batch.position);
            // A map can give a replica slots that it lacks, so no replica is covered beyond one until it has synced it.
            if !matches!(batch.control, Some(Control::Map(_))) {
                store_batch(store, context, batch, None, map_version);
            }
        });
        let tail = relay.subscriber.tail();
        store.update_terms(tail.terms());
        for batch in tail.batches() {
            store_batch(store, context, batch, Some(tail.terms().get_last_term()), relay.slots_map_version);
        }
    }

    /// Under load, replicas run less often, and after the report rather than while it waits for the disk.
    fn is_delivery_due(&mut self, context: &mut Context) -> bool {
        if !self.is_busy {
            return true;
        }
        if context.now >= self.prompt_until && !context.is_due(self.next_delivery_at) {
            return false;
        }
        self.held_since = self.held_since.min(context.now);
        let is_due =
            !self.store.is_writing() || context.is_due(self.held_since + context.get_gather_timeout());
        if is_due {
            (self.is_busy, self.held_since) = (false, Instant::NEVER);
            self.next_delivery_at = context.now + MIN_DELIVERY_INTERVAL.max(context.get_tick_length() * 2);
        }
        is_due
    }
}

impl RoleMachine for MachineLog {
    fn handle_message(&mut self, context: &mut Context, from: NodeId, message: Message) {
        match message {
            Message::Durable(reports) if context.map().is_machine_log_of(context.node_id, from) => {
                for report in reports {
                    self.store.release_slices(report.replica, report.resume_index);
                    self.replicas.record_report(context, report);
                }
            }
            // Without a leader, machine logs can follow each other. A report that returns would replace a newer one.
            Message::Durable(mut reports) => {
                reports.retain(|report| !context.map().is_machine_log_of(context.node_id, report.replica));
                self.relay.handle_message(context, from, Message::Durable(reports));
            }
            Message::RequestPromptDelivery => self.prompt_until = context.now + PROMPT_DELIVERY_DURATION,
            Message::ReadSuffix { attempt_id, position, map_version } => {
                let suffix = Box::new(self.read_suffix(from, position, map_version));
                context.send_message(from, Message::Suffix { attempt_id, suffix });
            }
            message => self.relay.handle_message(context, from, message),
        }
    }

    fn handle_disk_completion(&mut self, context: &mut Context, completion: DiskCompletion) {
        let completion = *completion.downcast().expect("every job returns a Completion");
        if let Err(error) = self.store.finish_job(completion) {
            context.stop_node(format!("the machine log failed: {error}"));
        }
    }

    fn handle_link_down(&mut self, context: &mut Context, peer: NodeId) {
        self.replicas.remove_replica(peer);
        self.relay.handle_link_down(context, peer);
    }

    fn poll(&mut self, context: &mut Context) {
        self.store_new_batches(context);
        let upstream = self.relay.subscriber.get_upstream(context);
        if let Some(recipient) = self.relay.report_route.select_recipient(context, upstream) {
            self.replicas.send_reports(context, &self.store, recipient);
        }
        // A disk job starts only when this poll has returned, so the replicas' slices are cut in the next one.
        let has_started_write = self.store.start_write(context);
        if has_started_write {
            context.request_poll(context.now);
        }
        self.relay.publisher.holds_slices = has_started_write || !self.is_delivery_due(context);
        self.relay.publisher.defers_confirmations =
            context.now >= self.prompt_until && !context.is_due(self.next_entry_due_at);
        self.relay.poll(context);
        self.store.poll_maintenance(context);
    }

    fn publish_counters(&self, context: &mut Context) {
        context.set_gauge("machine_log_bytes", self.store.get_disk_bytes());
    }

    fn get_status(&self, context: &Context) -> RoleStatus {
        self.relay.get_status(context)
    }

    fn get_health_recipient(&self, context: &Context) -> Option<NodeId> {
        self.relay.get_health_recipient(context)
    }
}
