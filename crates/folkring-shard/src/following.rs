//! Follows the log: logs each committed slice at once, and applies it when it is [stable](crate::unapplied).

use folkring_book::store::InvariantError;
use folkring_role::{Context, DiskLane};
use folkring_stream::StreamEvent;
use folkring_wire::Message;
use folkring_wire::batch::{CommittedBatch, Control};
use folkring_wire::message::PROMPT_DELIVERY_DURATION;

use crate::Shard;
use crate::replica::{JobOutcome, Replica};

impl Shard {
    pub(crate) fn restart_subscription(&mut self) {
        if !self.has_caught_up {
            self.subscriber.mark_behind();
        }
        self.backlog.restart_subscription(&mut self.subscriber, &self.replica);
    }

    /// Subscribes after the last stable slice, because a new generation may continue from an earlier slice than the last one.
    /// Returns false if all slices are stable.
    pub(crate) fn repeat_unapplied_slices(&mut self) -> bool {
        let is_repeating = self.replica.unapplied.set_repeating(&self.replica.state, true);
        if is_repeating {
            self.subscriber.mark_behind();
            self.restart_subscription();
        }
        is_repeating
    }

    fn handle_truncation(&mut self) {
        if self.replica.unapplied.is_repeating() {
            self.replica.unapplied.set_repeating(&self.replica.state, false);
            self.restart_subscription();
            self.is_log_truncated = true;
        } else if !self.repeat_unapplied_slices() {
            self.is_log_truncated = true;
        }
    }

    pub(crate) fn follow_log(&mut self, context: &mut Context) -> Result<(), InvariantError> {
        let (mut batch_count, mut transaction_count) = (0, 0);
        self.receive_recovered_slices(context);
        for batch in self.log_recovery.take_committed_suffix(context, self.replica.get_end()) {
            self.receive_slice(context, batch);
            self.restart_subscription();
        }
        while !self.replica.is_waiting_for_disk(&context.settings) && !self.log_recovery.is_paused(context) {
            if batch_count + transaction_count > context.settings.shard_step_count / 2 {
                context.request_poll(context.now);
                break;
            }
            batch_count += 1;
            self.replica.unapplied.record_stable_revision(self.subscriber.stable_revision());
            if let Some(batch) = self.replica.unapplied.take_stable_slice(&self.replica.state) {
                transaction_count += self.apply_slice(context, &batch)?;
            } else if !self.receive_event(context) {
                break;
            }
        }
        if transaction_count > 0 {
            context.add_to_counter("shard_transactions", transaction_count as u64);
        }
        self.importer.poll(context, &mut self.replica)?;
        let upstream = self.subscriber.get_upstream(context);
        let is_written_behind =
            upstream.is_some_and(|source| context.map().is_machine_log_of(source, context.node_id));
        let has_waiting_hints = self.hints.store_waiting_hints(context, &mut self.replica);
        let Replica { file_set, state, unapplied, log_writer, .. } = &mut self.replica;
        log_writer.poll(context, *file_set, state, unapplied, is_written_behind);
        let revision = state.revision();
        let is_awaited = !is_written_behind
            || has_waiting_hints
            || self.required_revision > revision
            || self.reader.is_waiting_after(revision);
        if let Some(upstream) = upstream.filter(|_| is_awaited)
            && self.delivery_request_pacer.try_acquire(context, PROMPT_DELIVERY_DURATION / 2)
        {
            context.send_message(upstream, Message::RequestPromptDelivery);
        }
        Ok(())
    }

    /// Returns false if the subscription has no further event.
    fn receive_event(&mut self, context: &mut Context) -> bool {
        if !context.is_due(self.next_event_at) {
            return false;
        }
        match self.backlog.take_event(&mut self.subscriber) {
            Some(StreamEvent::Batch(batch))
                if self.log_recovery.is_abandoned(context, batch.position.index) =>
            {
                self.next_event_at = context.now + context.settings.stream_heartbeat();
                self.subscriber.mark_behind();
                self.restart_subscription();
            }
            Some(StreamEvent::Batch(batch)) => {
                let position = self.replica.unapplied.get_subscribed_position(&self.replica.state);
                assert_eq!(batch.previous, position, "a slice must continue the subscription");
                self.receive_slice(context, batch)
            }
            Some(StreamEvent::Truncated) => self.handle_truncation(),
            Some(StreamEvent::Started(_)) => unreachable!("the subscriber always has a position"),
            None => {
                self.has_caught_up |=
                    self.subscriber.is_current(context) && self.replica.state.slots().map_version > 0;
                return false;
            }
        }
        true
    }

    pub(crate) fn receive_slice(&mut self, context: &mut Context, slice: CommittedBatch) {
        // A sequencer that still has the log has returned.
        self.is_log_truncated = false;
        let Replica { state, unapplied, .. } = &mut self.replica;
        let map = if let Some(Control::Map(map)) = &slice.control { Some(map.clone()) } else { None };
        let changes_slots = map.as_ref().is_some_and(|map| {
            map.collect_stored_slots(state.shard_id) != unapplied.list_required_slots(state, slice.previous)
        });
        if slice.previous.index < unapplied.get_end(state).index && slice.starts_generation() {
            context.count_event("shard_unapplied_slices_replaced");
        }
        if let Some(slice) = unapplied.append_slice(state, slice) {
            // Nothing waits for the machine to save the map, and a recovery of the sequencers' log needs each map that was
            // reported as durable. The lane runs this job before the sync of the slice.
            if let Some(map) = map {
                let directory = self.directory.clone();
                self.replica
                    .run_job(context, DiskLane::Log, move || JobOutcome::Finished(directory.write_map(&map)));
            }
            self.replica.log_writer.append_batch(context, slice);
        }
        if changes_slots {
            self.restart_subscription();
        }
    }

    fn apply_slice(
        &mut self,
        context: &mut Context,
        batch: &CommittedBatch,
    ) -> Result<usize, InvariantError> {
        assert_eq!(batch.previous, self.replica.state.position(), "a slice must continue the applied log");
        let transaction_count = self.replica.state.apply_batch(batch)?;
        context.background_budget.observe_batch(context.now, batch);
        self.copy_server.budget.observe_batch(context.now, batch);
        self.importer.observe_batch(context, &mut self.replica, batch);
        if matches!(batch.control, Some(Control::CompareHashes)) {
            self.integrity.publish_hash(context, &self.replica);
        }
        Ok(transaction_count)
    }
}
