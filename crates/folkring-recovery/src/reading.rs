//! Reads the excerpts of the surveyed replicas in pages, because what the shards lack can exceed the size of a message.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use folkring_role::Context;
use folkring_wire::batch::LogGeneration;
use folkring_wire::recovery::{ExcerptCursor, ExcerptFilter, LogExcerpt, RecoveryRequest};
use folkring_wire::{ClusterMap, Instant, MachineId, NodeId};

use crate::lost_machines::replace_lost_nodes;
use crate::merge::Excerpts;
use crate::survey::Survey;

#[derive(Default)]
struct PartialExcerpt {
    excerpt: LogExcerpt,
    /// Of the next page.
    cursor: ExcerptCursor,
    next_request_at: Instant,
}

pub(crate) struct Reading {
    pub survey: Survey,
    pub generation: LogGeneration,
    /// The map with which `generation` starts.
    pub first_map: Arc<ClusterMap>,
    pub filter: Arc<ExcerptFilter>,
    /// The complete excerpts of the surveyed replicas and of this sequencer.
    pub excerpts: Excerpts,
    partial_excerpts: BTreeMap<NodeId, PartialExcerpt>,
}

impl Reading {
    pub fn new(
        survey: Survey,
        generation: LogGeneration,
        lost_machines: &BTreeSet<MachineId>,
    ) -> Result<Self, String> {
        let mut map = ClusterMap::clone(&survey.map);
        map.skip_to_version(generation.first_map_version());
        map.next_node_id = map.next_node_id.max(generation.first_node_id());
        (map.extension.has_stable_prefix, map.extension.is_log_sealed) = (true, false);
        replace_lost_nodes(&mut map, lost_machines);
        let filter = Arc::new(survey.build_filter()?);
        let partial_excerpts = survey.states.keys().map(|&id| (id, PartialExcerpt::default())).collect();
        Ok(Self {
            survey,
            generation,
            first_map: Arc::new(map),
            filter,
            excerpts: Excerpts::new(),
            partial_excerpts,
        })
    }

    /// Ignores a repeated page.
    pub fn add_page(
        &mut self,
        replica: NodeId,
        cursor: ExcerptCursor,
        page: LogExcerpt,
        next_cursor: Option<ExcerptCursor>,
    ) {
        if self.partial_excerpts.get(&replica).is_none_or(|partial| partial.cursor != cursor) {
            return;
        }
        let mut excerpt = self.partial_excerpts.remove(&replica).expect("it has the cursor").excerpt;
        excerpt.append_page(page);
        if let Some(cursor) = next_cursor {
            self.partial_excerpts.insert(replica, PartialExcerpt { excerpt, cursor, ..Default::default() });
        } else {
            let suffix = &self.survey.states[&replica].suffix.entries;
            suffix.iter().for_each(|entry| excerpt.append_batch(&self.filter, &entry.batch));
            self.excerpts.insert(replica, excerpt);
        }
    }

    pub fn take_due_requests(&mut self, context: &mut Context) -> Vec<(NodeId, RecoveryRequest)> {
        let mut requests = Vec::new();
        for (&replica, PartialExcerpt { cursor, next_request_at, .. }) in &mut self.partial_excerpts {
            if context.is_due(*next_request_at) {
                *next_request_at = context.now + context.settings.shard_wait_timeout();
                requests
                    .push((replica, RecoveryRequest::Read { filter: self.filter.clone(), cursor: *cursor }));
            }
        }
        requests
    }
}
