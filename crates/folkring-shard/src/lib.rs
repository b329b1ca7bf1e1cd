//! A shard replica: it follows its slice of the log, makes it durable, validates legs and serves reads.
//!
//! Replicas have no leader and exchange nothing on the clearing path. Each syncs a committed slice in the background,
//! tells its machine log how far its disk reaches, and applies the slice when it is stable. They talk to each other only to
//! compare state hashes (`integrity`) and to copy state (`rebuild`, `slot_import`).

mod archive;
mod backlog;
mod copy;
mod directory;
mod disk_space;
mod expiry;
mod following;
mod hints;
mod history_jobs;
mod history_task;
mod integrity;
pub mod log_recovery;
mod log_writer;
mod machine_log_suffix;
mod maintenance;
mod pacing;
mod peers;
mod reader;
mod rebuild;
mod recovery;
mod replica;
pub mod restore;
mod retention;
mod scrub;
mod slot_import;
mod suspensions;
mod unapplied;
mod validator;

use folkring_role::{Context, DiskCompletion, DiskLane, NodeConfig, Pacer, RoleMachine};
use folkring_stream::{GapPolicy, ReportRepeater, Subscriber};
use folkring_wire::query::ShardReply;
use folkring_wire::report::DurableReport;
use folkring_wire::status::{FIRST_REVISION_GAUGE, RoleStatus};
use folkring_wire::{Instant, Message, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use self::backlog::Backlog;
use self::copy::server::CopyServer;
use self::copy::{CopyReply, CopyRequest, CopySource, SourceSearch};
use self::directory::Directory;
use self::expiry::ExpiryNotifier;
use self::hints::HintStore;
use self::history_jobs::HistoryJobs;
use self::integrity::Integrity;
use self::log_recovery::RecoveryParticipant;
use self::reader::Reader;
use self::rebuild::Rebuild;
use self::replica::{Completion, FileSetId, JobOutcome, Replica};
use self::slot_import::SlotImporter;
use self::suspensions::SuspensionScan;
use self::validator::Validator;

/// Messages between shard replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShardMessage {
    StateHash {
        index: u64,
        hash: u64,
        needs_reply: bool,
    },
    /// Asks the recipient to pin its current revision and to reply with `CopySource`.
    BeginCopy,
    CopySource(Box<CopySource>),
    CopyRequest {
        tag: u64,
        request: Box<CopyRequest>,
    },
    CopyReply {
        tag: u64,
        applied_index: u64,
        reply: Box<CopyReply>,
    },
    Archive(archive::ArchiveMessage),
}

impl ShardMessage {
    pub fn decode(bytes: &[u8]) -> Self {
        folkring_wire::codec::decode_value(bytes)
    }
}

impl From<ShardMessage> for Message {
    fn from(message: ShardMessage) -> Self {
        Self::Shard(folkring_wire::codec::encode_value(&message).into())
    }
}

pub struct Shard {
    directory: Directory,
    replica: Replica,
    subscriber: Subscriber,
    validator: Validator,
    reader: Reader,
    expiry_notifier: ExpiryNotifier,
    suspension_scan: SuspensionScan,
    integrity: Integrity,
    importer: SlotImporter,
    copy_server: CopyServer,
    history_jobs: HistoryJobs,
    log_recovery: RecoveryParticipant,
    hints: HintStore,
    /// The replica has reached the end of the log at least once since it was opened or rebuilt.
    has_caught_up: bool,
    /// The sequencers no longer have the next batch.
    is_log_truncated: bool,
    peer_search: SourceSearch,
    /// During a rebuild, `subscriber` continues from the position of the copy and fills `backlog`.
    rebuild: Option<Rebuild>,
    backlog: Backlog,
    last_file_set: FileSetId,
    has_inactive_file_sets: bool,
    last_report: DurableReport,
    report_repeater: ReportRepeater,
    /// The highest `min_revision` of any validation.
    required_revision: folkring_book::Revision,
    delivery_request_pacer: Pacer,
    suffix_pacer: Pacer,
    /// After an abandoned slice. Its source would repeat it at once until that has the new generation.
    next_event_at: Instant,
}

impl Shard {
    pub fn open(
        context: &mut Context,
        config: &NodeConfig,
        shard_id: ShardId,
    ) -> folkring_storage::Result<Self> {
        let directory = Directory(config.file_system.clone());
        let (replica, quarantine_reason) = recovery::recover_replica(context, &directory, shard_id)?;
        context.add_to_counter("shard_replayed_entries", replica.state.history.insert_count());
        directory.read_map()?.inspect(|map| context.update_map(map));
        let last_file_set = directory.find_last_file_set()?;
        let mut shard = Self {
            log_recovery: RecoveryParticipant::open(&config.file_system, replica.get_end())?,
            hints: HintStore::open(&config.file_system)?,
            directory,
            replica,
            subscriber: Subscriber::new(context, None, None, GapPolicy::Fetch),
            validator: Validator::default(),
            reader: Reader::default(),
            expiry_notifier: ExpiryNotifier::default(),
            suspension_scan: SuspensionScan::default(),
            integrity: Integrity::new(quarantine_reason),
            importer: SlotImporter::default(),
            copy_server: CopyServer::default(),
            history_jobs: HistoryJobs::default(),
            has_caught_up: false,
            is_log_truncated: false,
            peer_search: SourceSearch::default(),
            rebuild: None,
            backlog: Backlog::default(),
            last_file_set,
            has_inactive_file_sets: last_file_set > FileSetId(0),
            last_report: DurableReport::default(),
            report_repeater: ReportRepeater::default(),
            required_revision: Default::default(),
            delivery_request_pacer: Pacer::default(),
            suffix_pacer: Pacer::default(),
            next_event_at: Instant::default(),
        };
        shard.restart_subscription();
        Ok(shard)
    }

    /// The position after the last slice that the replica has received.
    pub fn get_log_end(&self) -> folkring_wire::batch::Position {
        self.replica.get_end()
    }

    /// The applied log index and the hash that replicas compare.
    pub fn get_state_hash(&self) -> (u64, u64) {
        (self.replica.state.position().index, self.replica.state.compute_hash())
    }

    /// Returns why the replica is not at the end of the log with all of its slots.
    fn find_lag_reason(&self, context: &Context) -> Option<&'static str> {
        let is_overdue = |start| context.now >= start + context.settings.shard_wait_timeout();
        if self.is_log_truncated {
            Some("the log that it needs is truncated; copying another replica")
        } else if self.replica.is_waiting_for_disk(&context.settings)
            || self.replica.state.loader.get_waiting_since().is_some_and(is_overdue)
        {
            Some("waiting for its disk")
        } else if !self.has_caught_up || !self.subscriber.is_current(context) {
            Some("catching up with the log")
        } else if !self.replica.state.slots().has_owned_slots() {
            Some("copying slots from another replica")
        } else {
            None
        }
    }

    fn report_durability(&mut self, context: &mut Context) {
        let Some(upstream) = self.subscriber.get_upstream(context) else { return };
        let is_quarantined = self.integrity.is_quarantined();
        let durable = self.replica.log_writer.durable;
        let valid = if is_quarantined { Default::default() } else { durable };
        let report = DurableReport {
            replica: context.node_id,
            incarnation: context
                .incarnation
                .wrapping_add(2 * self.replica.file_set.0 + u64::from(is_quarantined)),
            durable_index: valid.position.index,
            durable_revision: valid.position.revision,
            durable_hash: valid.position.hash,
            resume_index: durable.resume_index,
            installed_map_version: valid.installed_map_version,
            is_disk_full: self.replica.maintenance.disk_space.is_full,
            map_version: durable.map_version.filter(|&version| version > 0 && !self.needs_rebuild()),
            applied_revision: Default::default(),
        };
        if self.report_repeater.try_send(context, upstream, report != self.last_report) {
            let applied_revision = self.replica.state.revision();
            context
                .send_message(upstream, Message::Durable(vec![DurableReport { applied_revision, ..report }]));
            self.last_report = report;
        }
    }

    fn handle_outcome(
        &mut self,
        context: &mut Context,
        is_active: bool,
        outcome: JobOutcome,
    ) -> folkring_storage::Result<()> {
        match outcome {
            JobOutcome::History(outcome) => self.handle_history_outcome(context, is_active, outcome)?,
            JobOutcome::QueryRead(sender, reply) => {
                self.reader.reading_count -= 1;
                self.reader.finish_read(context, sender, reply?);
            }
            JobOutcome::RecoveryReply(sequencer, reply) => {
                self.log_recovery.finish_read();
                context.send_message(sequencer, reply?);
            }
            JobOutcome::RecoveredPageLoaded(page) => self.log_recovery.finish_page_load(page?),
            JobOutcome::HintsRead(sequencer, reply) => context.send_message(sequencer, reply?),
            JobOutcome::HintsChanged(sequencer, files) => self.hints.finish_job(context, sequencer, files?),
            JobOutcome::Finished(result) => result?,
            JobOutcome::CopyRead(reply) => {
                self.copy_server.finish_read(context, &self.replica.state, reply)?
            }
            JobOutcome::RunWritten(write, result) if is_active => {
                self.importer.finish_write(context, &mut self.replica, write, result)?;
            }
            JobOutcome::Synced(result) if is_active => {
                result?;
                self.replica.log_writer.complete_sync();
            }
            JobOutcome::Maintenance(outcome) if is_active => {
                self.replica.maintenance.handle_outcome(context, &mut self.replica.state, outcome)?;
            }
            // The file set was replaced or discarded.
            _ => {}
        }
        Ok(())
    }
}

impl RoleMachine for Shard {
    fn handle_message(&mut self, context: &mut Context, from: NodeId, message: Message) {
        match message {
            Message::Validate { round, parts } => {
                self.required_revision =
                    parts.iter().map(|part| part.min_revision).fold(self.required_revision, Ord::max);
                self.validator.enqueue_parts(context, from, round, parts)
            }
            Message::Query { tag, generation, .. }
                if self.replica.state.position().index < generation.first_index() =>
            {
                context.send_message(from, Message::QueryReply { tag, reply: ShardReply::Unavailable })
            }
            Message::Query { tag, may_read_archive, revision, query, .. } => {
                self.reader.enqueue_query(context, from, tag, may_read_archive, revision, query)
            }
            Message::CancelQuery { tag } => self.history_jobs.archive_reads.cancel_query(from, tag),

            Message::Recover { attempt_id, request } => {
                self.handle_recovery_request(context, from, attempt_id, request)
            }
            Message::Suffix { attempt_id: machine_log_suffix::OWN_READ_ID, suffix } => {
                self.receive_suffix(context, *suffix)
            }
            Message::Suffix { attempt_id, suffix } => self.log_recovery.record_suffix(attempt_id, *suffix),
            Message::FetchedLog { tag, reply } if self.hints.is_fetching(tag) => {
                self.hints.handle_fetch_reply(context, tag, reply)
            }
            Message::Hint(message) => {
                self.hints.handle_message(context, self.replica.file_set, from, message)
            }
            Message::Shard(bytes) => match folkring_wire::codec::try_decode_value(&bytes) {
                Ok(message) => self.handle_shard_message(context, from, message),
                Err(_) => context.count_event("undecodable_messages"),
            },
            message => self.subscriber.handle_message(context, from, message),
        }
    }

    fn handle_disk_completion(&mut self, context: &mut Context, completion: DiskCompletion) {
        let Completion { file_set, outcome } =
            *completion.downcast().expect("every job returns a Completion");
        let is_active = file_set == self.replica.file_set;
        let result = match self.rebuild.as_mut().filter(|rebuild| rebuild.file_set == file_set) {
            Some(rebuild) => rebuild.handle_outcome(context, outcome),
            None => self.handle_outcome(context, is_active, outcome),
        };
        match result {
            Ok(()) => {}
            Err(error) if error.is_corruption() && is_active => {
                self.integrity.quarantine_replica(context, &self.replica, error.to_string());
            }
            Err(error) => context.stop_node(format!("shard storage failed: {error}")),
        }
    }

    fn handle_link_down(&mut self, _context: &mut Context, peer: NodeId) {
        self.subscriber.handle_link_down(peer);
    }

    fn poll(&mut self, context: &mut Context) {
        if self.needs_rebuild() {
            self.advance_rebuild(context);
        }
        if self.rebuild.is_some() {
            self.backlog.receive_slices(&mut self.subscriber);
        } else if self.integrity.is_quarantined() {
            // The subscription only remains as the route for health reports.
            while self.subscriber.take_event().is_some() {}
        } else if let Err(error) = self.follow_log(context) {
            context.count_event("shard_invariant_violations");
            let reason = format!(
                "the log after index {} does not fit its state: {error}",
                self.replica.state.position().index
            );
            self.integrity.quarantine_replica(context, &self.replica, reason);
        }
        self.request_suffix(context);
        self.report_durability(context);

        let (is_trusted, is_current) = (self.integrity.is_trusted(), self.find_lag_reason(context).is_none());
        self.validator.answer_parts(context, &mut self.replica, is_trusted && is_current);
        self.subscriber.poll(context);
        self.reader.answer_queries(context, &mut self.replica, is_trusted, is_current);
        self.copy_server.poll(context, &mut self.replica, is_trusted);
        self.integrity.poll(context, self.replica.state.shard_id);
        self.poll_history_jobs(context);
        self.hints.poll(context);
        if !self.integrity.is_quarantined() {
            self.replica.run_background_work(context);
        }
        if is_trusted && is_current {
            self.expiry_notifier.poll(context, &self.replica.state);
            self.suspension_scan.poll(context, &self.replica.state);
            if std::mem::take(&mut self.has_inactive_file_sets) {
                let (directory, active) = (self.directory.clone(), self.replica.file_set);
                let job =
                    move || JobOutcome::Finished(directory.remove_file_sets(|file_set| file_set != active));
                active.run_job(context, DiskLane::Background, job);
            }
        }
    }

    fn publish_counters(&self, context: &mut Context) {
        let state = &self.replica.state;
        context.set_gauge("shard_open_offers", state.offers.open_count() as u64);
        context.set_gauge(FIRST_REVISION_GAUGE, state.slots().find_first_complete_revision().0);
        context.set_gauge("shard_cluster_version", state.metadata.cluster_version.0.into());
        self.publish_history_counters(context);
        context.set_gauge("shard_log_bytes", self.replica.log_writer.log.get_disk_bytes());
    }

    fn get_status(&self, context: &Context) -> RoleStatus {
        let is_recoverable = self.replica.state.slots().is_recoverable();
        let lag_reason = self.find_lag_reason(context).or((!is_recoverable).then_some("saving copied slots"));
        let problem = self.integrity.describe_problem().or(lag_reason.map(str::to_owned));
        RoleStatus {
            is_healthy: problem.is_none(),
            is_leader: false,
            revision: self.replica.state.revision(),
            detail: problem.unwrap_or_default(),
        }
    }

    fn get_health_recipient(&self, context: &Context) -> Option<NodeId> {
        self.subscriber.get_upstream(context)
    }
}
