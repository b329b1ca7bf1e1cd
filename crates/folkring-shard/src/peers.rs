//! Messages from other replicas, and the decisions of when and from where to rebuild.

use folkring_role::Context;
use folkring_shard_state::slots::SlotOwnership;
use folkring_wire::NodeId;
use folkring_wire::batch::LogGeneration;
use folkring_wire::map::SlotSet;

use crate::copy::CopySource;
use crate::integrity::list_peers;
use crate::rebuild::{Rebuild, RebuildStage};
use crate::replica::Replica;
use crate::slot_import::SlotImporter;
use crate::{Shard, ShardMessage};

impl Shard {
    pub(crate) fn needs_rebuild(&self) -> bool {
        self.is_log_truncated || self.integrity.is_quarantined()
    }

    pub(crate) fn handle_shard_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        message: ShardMessage,
    ) {
        let state = &self.replica.state;
        match message {
            ShardMessage::StateHash { index, hash, needs_reply } => {
                if needs_reply {
                    self.integrity.reply_with_hash(context, from, index);
                }
                self.integrity.record_peer_hash(context, &self.replica, from, index, hash);
            }
            ShardMessage::BeginCopy if self.integrity.is_trusted() && state.slots().has_owned_slots() => {
                self.replica.retention.pin_revision(context, state, state.revision());
                let source = CopySource {
                    metadata: state.metadata.clone(),
                    oldest_revision: state.offers.oldest_revision(),
                    flushed_revision_end: state.get_flushed_revision_end(),
                    ledger: state.ledger.clone_hashes(),
                    term_starts: state.term_starts.clone(),
                    cluster_version: state.metadata.cluster_version,
                };
                context.send_message(from, ShardMessage::CopySource(Box::new(source)).into());
            }
            ShardMessage::BeginCopy => {}
            ShardMessage::Archive(message) => {
                if let Some(archiver) =
                    self.history_jobs.archiver.as_mut().filter(|_| self.integrity.is_trusted())
                {
                    archiver.handle_message(context, state, from, message);
                }
            }
            ShardMessage::CopyRequest { tag, request } => {
                self.copy_server.is_damage_known = self.integrity.has_failed_scrub;
                self.copy_server.enqueue_request(from, tag, request)
            }
            ShardMessage::CopyReply { tag, applied_index, reply } => {
                if let Some((importer, replica)) = self.select_importer(context, applied_index)
                    && applied_index
                        >= LogGeneration::from_index(replica.state.position().index).first_index()
                {
                    importer.handle_reply(context, replica, (from, tag), *reply);
                }
            }
            ShardMessage::CopySource(source) if !self.needs_rebuild() || self.rebuild.is_some() => {
                if let Some((importer, replica)) =
                    self.select_importer(context, source.metadata.position.index)
                {
                    importer.handle_source(&replica.state, from, *source);
                }
            }
            ShardMessage::CopySource(source) => {
                if let Some(source) = self.accept_rebuild_source(context, from, *source) {
                    self.last_file_set.0 += 1;
                    let (file_set, shard_id) = (self.last_file_set, state.shard_id);
                    let slice = (shard_id, source.metadata.slots.required.clone());
                    self.subscriber.restart_at(Some(source.metadata.position), Some(slice));
                    self.backlog = Default::default();
                    self.rebuild =
                        Some(Rebuild::begin(context, &self.directory, file_set, shard_id, (from, source)));
                }
            }
        }
    }

    /// The recipient of a reply from a source that is at `applied_index`.
    fn select_importer(
        &mut self,
        context: &Context,
        applied_index: u64,
    ) -> Option<(&mut SlotImporter, &mut Replica)> {
        let Some(rebuild) = &mut self.rebuild else { return Some((&mut self.importer, &mut self.replica)) };
        rebuild.observe_source(context, applied_index);
        Some((&mut rebuild.importer, rebuild.replica.as_mut()?))
    }

    /// A shard that was added after the start of the log was truncated has no replica to copy. It needs no data
    /// either, only a position, which any other shard can give.
    fn is_new_shard(&self, context: &Context) -> bool {
        let state = &self.replica.state;
        state.slots().held == SlotSet::default() && !context.map().slot_owners.contains(&state.shard_id)
    }

    fn accept_rebuild_source(
        &self,
        context: &Context,
        from: NodeId,
        mut source: CopySource,
    ) -> Option<CopySource> {
        let (state, metadata) = (&self.replica.state, &mut source.metadata);
        // The peer may be unable to apply more until this replica has synced it, so the copy can lack unapplied slices.
        let min_index = state.position().index + u64::from(!self.integrity.is_quarantined());
        if metadata.position.index < min_index.max(1) {
            return None;
        }
        if !list_peers(context, state.shard_id).contains(&from) {
            if !self.is_new_shard(context) || metadata.slots.map_version != context.map().version {
                return None;
            }
            metadata.slots = SlotOwnership::without_data(context.map(), state.shard_id);
        }
        Some(source)
    }

    pub(crate) fn advance_rebuild(&mut self, context: &mut Context) {
        let Some(mut rebuild) = self.rebuild.take() else {
            let mut search = std::mem::take(&mut self.peer_search);
            search.poll(context, |context| {
                let other_shard = self.is_new_shard(context).then(|| context.map().slot_owners[0]);
                let shard_ids = other_shard.into_iter().chain([self.replica.state.shard_id]);
                shard_ids.flat_map(|shard_id| list_peers(context, shard_id)).collect()
            });
            self.peer_search = search;
            return;
        };
        self.backlog.receive_slices(&mut self.subscriber);
        if let Some(replica) = &rebuild.replica
            && self.backlog.list_indexes().any(|index| self.log_recovery.is_abandoned(context, index))
        {
            self.backlog.restart_subscription(&mut self.subscriber, replica);
        }
        rebuild.poll(context, &self.directory, &mut self.subscriber, &mut self.backlog);
        if rebuild
            .is_stalled(context, !self.integrity.is_quarantined() && self.replica.state.position().index > 0)
        {
            rebuild.stage = RebuildStage::Failed;
        }
        if rebuild.reclaim_space(context, &self.directory, &mut self.replica, &mut self.last_file_set) {
            (self.integrity, self.importer) = Default::default();
            self.history_jobs.restart_passes();
            (self.is_log_truncated, self.has_caught_up) = (true, false);
            self.log_recovery.may_have_lost_slices = true;
        }
        match rebuild.stage {
            RebuildStage::Failed if !rebuild.is_activating_empty_file_set() => {
                rebuild.discard(context, &self.directory);
                self.has_caught_up = false;
                self.restart_subscription();
            }
            RebuildStage::Active => {
                context.count_event("shard_rebuilds");
                let replaced = std::mem::replace(
                    &mut self.replica,
                    *rebuild.replica.expect("an active file set exists"),
                );
                self.log_recovery.may_have_lost_slices |=
                    self.replica.get_end().index < replaced.get_end().index;
                (self.integrity, self.importer) = (Default::default(), rebuild.importer);
                self.history_jobs.restart_passes();
                (self.is_log_truncated, self.has_inactive_file_sets) = (false, true);
                self.has_caught_up = false;
                self.subscriber.mark_behind();
            }
            _ => {
                self.rebuild = Some(rebuild);
                return;
            }
        }
        context.request_poll(context.now);
    }
}
