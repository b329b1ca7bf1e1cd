//! The leader of one shard: runs a state machine, replicates its log, and releases its outputs.
//!
//! This is the steady state of Raft with pipelined appends, in which the leader replicates in parallel with
//! its own fsync.

use std::collections::VecDeque;

use anyhow::Result;
use folkring_checker::event::{Commit, Status};
use folkring_peers::processes::REPLICA_COUNT;
use folkring_peers::verdict::{Rejection, Verdict};
use rustc_hash::FxHashMap;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use crate::log_file::spawn_log_writer;
use crate::store::{LogBatch, Store};
use crate::two_phase::Message;
use crate::wire::*;

const INBOX_CAPACITY: usize = 1024;
const SNAPSHOT_PAGE_SIZE: usize = 50_000;

type TaggedResult = (u64, Result<Commit, Rejection>);

#[derive(Default)]
pub struct Outputs {
    results: FxHashMap<usize, Vec<TaggedResult>>,
    messages: FxHashMap<usize, Vec<Message>>,
}

impl Outputs {
    pub fn push_verdict(&mut self, client_id: usize, write: &Write, verdict: &Verdict) {
        self.results.entry(client_id).or_default().push((write.tag, verdict.to_result(&write.operation)));
    }

    pub fn push_message(&mut self, shard_index: usize, message: Message) {
        self.messages.entry(shard_index).or_default().push(message);
    }
}

#[derive(Default)]
pub struct Effects {
    pub log: LogBatch,
    pub immediate: Outputs,
    /// Released when `log` and every earlier batch are durable on a majority.
    pub after_commit: Outputs,
}

pub trait StateMachine {
    fn handle_write(&mut self, client_id: usize, write: Write, effects: &mut Effects);

    fn handle_message(&mut self, _from_shard_index: usize, _message: Message, _effects: &mut Effects) {}

    /// Returns `None` while a transaction is in progress.
    fn get_idle_store(&self) -> Option<&Store>;
}

struct Leader {
    shard_index: usize,
    inbox: mpsc::Sender<(usize, Frame)>,
    /// The first connections lead to the leaders of all shards, by shard index.
    connections: Vec<FrameSender>,
    followers: Vec<FrameSender>,
    batch_count: u64,
    committed_count: u64,
    synced_counts: FxHashMap<usize, u64>,
    /// Outputs, and the number of batches that must commit before their release.
    waiting_outputs: VecDeque<(u64, Outputs)>,
}

impl Leader {
    fn add_connection(&mut self, connection: Connection) -> FrameSender {
        let (sender, outgoing) = mpsc::unbounded_channel();
        let (inbox, connection_id) = (self.inbox.clone(), self.connections.len());
        tokio::spawn(async move {
            exchange_frames(connection, outgoing, |frame| inbox.send((connection_id, frame))).await
        });
        self.connections.push(sender.clone());
        sender
    }

    /// A frame for a closed connection is dropped.
    fn send_frame(&self, connection_id: usize, frame: Frame) {
        let _ = self.connections[connection_id].send(frame);
    }

    fn send_outputs(&self, outputs: Outputs) {
        for (client_id, results) in outputs.results {
            self.send_frame(client_id, Frame::Results(results));
        }
        for (shard_index, messages) in outputs.messages {
            self.send_frame(shard_index, Frame::Messages(self.shard_index, messages));
        }
    }

    fn handle_frame(
        &mut self,
        machine: &mut impl StateMachine,
        connection_id: usize,
        frame: Frame,
        effects: &mut Effects,
    ) {
        match frame {
            Frame::Writes(writes) => {
                writes.into_iter().for_each(|write| machine.handle_write(connection_id, write, effects))
            }
            Frame::Messages(from, messages) => {
                messages.into_iter().for_each(|message| machine.handle_message(from, message, effects))
            }
            Frame::Synced { batch_count } => _ = self.synced_counts.insert(connection_id, batch_count),
            Frame::ReadRevision => {
                self.send_frame(
                    connection_id,
                    Frame::Revision(machine.get_idle_store().map(|store| store.revision)),
                );
            }
            Frame::ReadOffers { page_index } => {
                let page = machine
                    .get_idle_store()
                    .and_then(|store| store.offers.chunks(SNAPSHOT_PAGE_SIZE).nth(page_index));
                let offers = page.map(|page| {
                    page.iter().flatten().copied().filter(|offer| offer.status == Status::Open).collect()
                });
                self.send_frame(connection_id, Frame::Offers(offers));
            }
            _ => {}
        }
    }

    fn release_committed_outputs(&mut self) -> Result<()> {
        let mut counts: Vec<_> = self.synced_counts.values().copied().collect();
        counts.sort_unstable_by_key(|&count| !count);
        if let Some(&batch_count) =
            counts.get(REPLICA_COUNT / 2).filter(|&&count| count > self.committed_count)
        {
            self.committed_count = batch_count;
            self.followers.iter().try_for_each(|follower| follower.send(Frame::Committed { batch_count }))?;
        }
        while let Some((_, outputs)) =
            self.waiting_outputs.pop_front_if(|(count, _)| *count <= self.committed_count)
        {
            self.send_outputs(outputs);
        }
        Ok(())
    }
}

pub async fn run_leader(
    listener: TcpListener,
    addresses: &[String],
    shard_index: usize,
    mut machine: impl StateMachine,
) -> Result<()> {
    let (inbox, mut receiver) = mpsc::channel(INBOX_CAPACITY);
    let log_inbox = inbox.clone();
    let log = spawn_log_writer(move |batch_count| {
        _ = log_inbox.blocking_send((usize::MAX, Frame::Synced { batch_count }))
    })?;
    let mut leader = Leader {
        shard_index,
        inbox,
        connections: Vec::new(),
        followers: Vec::new(),
        batch_count: 0,
        committed_count: 0,
        synced_counts: FxHashMap::default(),
        waiting_outputs: VecDeque::new(),
    };
    for address in addresses.iter().step_by(REPLICA_COUNT) {
        leader.add_connection(open_connection(address.clone()).await?);
    }
    for address in &addresses[shard_index * REPLICA_COUNT..][1..REPLICA_COUNT] {
        let follower = leader.add_connection(open_connection(address.clone()).await?);
        // A follower identifies a connection by its first frame.
        follower.send(Frame::Committed { batch_count: 0 })?;
        leader.followers.push(follower);
    }
    let mut frames = Vec::new();
    loop {
        tokio::select! {
            accepted = listener.accept() => drop(leader.add_connection(create_connection(accepted?.0)?)),
            _ = receiver.recv_many(&mut frames, INBOX_CAPACITY) => {}
        }
        let mut effects = Effects::default();
        for (connection_id, frame) in frames.drain(..) {
            leader.handle_frame(&mut machine, connection_id, frame, &mut effects);
        }
        while let Some(messages) = effects.immediate.messages.remove(&shard_index) {
            leader.handle_frame(
                &mut machine,
                shard_index,
                Frame::Messages(shard_index, messages),
                &mut effects,
            );
        }
        if !effects.log.is_empty() {
            let bytes = encode_value(&effects.log);
            leader.followers.iter().try_for_each(|follower| follower.send(Frame::Append(bytes.clone())))?;
            log.send(bytes)?;
            leader.batch_count += 1;
        }
        leader.send_outputs(effects.immediate);
        leader.waiting_outputs.push_back((leader.batch_count, effects.after_commit));
        leader.release_committed_outputs()?;
    }
}
