//! Connects every pair of generators during a run, for the handoffs between their workers.

use std::collections::BTreeMap;
use std::net::TcpStream;
use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use super::connection::{MAX_VALUE_BYTES, PEER_TIMEOUT};
use super::host::{Priority, set_thread_priority};
use crate::generator::{Context, Handoff};

/// One wake-up also sends what is due within this time.
const FLUSH_WINDOW_US: u64 = 5_000;

pub(super) struct Mesh {
    tasks: JoinSet<Result<()>>,
    /// Dropping it flushes and closes the outgoing streams.
    stop_sender: oneshot::Sender<()>,
    runtime: Runtime,
}

impl Mesh {
    /// `streams` holds each other generator's index and connection.
    pub fn start(
        context: &Arc<Context>,
        streams: Vec<(usize, TcpStream)>,
        max_clock_offset_us: u64,
    ) -> Result<Self> {
        let runtime = super::create_runtime("bench-mesh", 1)?;
        let (guard, mut tasks, mut senders) = (runtime.enter(), JoinSet::new(), BTreeMap::new());
        for (generator_index, stream) in streams {
            stream.set_nonblocking(true)?;
            let (reader, writer) = tokio::net::TcpStream::from_std(stream)?.into_split();
            let (sender, frames) = mpsc::unbounded_channel();
            senders.insert(generator_index, sender);
            tasks.spawn(write_frames(writer, frames));
            tasks.spawn(read_frames(reader, Arc::clone(context), max_clock_offset_us));
        }
        let ((stop_sender, mut stop), context) = (oneshot::channel::<()>(), Arc::clone(context));
        tokio::spawn(async move {
            // A proposal that waits here for a core is sent late.
            set_thread_priority(Priority::Network);
            let Context { mailboxes, clock, .. } = &*context;
            // The task that writes to a lost generator reports the error.
            let send_bytes = |generator_index, bytes| _ = senders[&generator_index].send(bytes);
            loop {
                let due_us = mailboxes.flush_outboxes(clock.get_time_us() + FLUSH_WINDOW_US, send_bytes);
                tokio::select! {
                    () = tokio::time::sleep(clock.get_duration_until(due_us).min(PEER_TIMEOUT)) => {}
                    () = mailboxes.due_time_changed.notified() => {}
                    _ = &mut stop => break,
                }
            }
            mailboxes.flush_outboxes(u64::MAX, send_bytes);
        });
        drop(guard);
        Ok(Self { tasks, stop_sender, runtime })
    }

    /// Returns once every handoff for this generator has arrived. All generators must have stopped sending requests.
    pub fn finish(self) -> Result<()> {
        drop(self.stop_sender);
        let results =
            self.runtime.block_on(async { tokio::time::timeout(PEER_TIMEOUT, self.tasks.join_all()).await });
        results.context("a generator did not close its connection")?.into_iter().collect()
    }
}

async fn write_frames(
    mut writer: OwnedWriteHalf,
    mut frames: mpsc::UnboundedReceiver<Vec<u8>>,
) -> Result<()> {
    while let Some(bytes) = frames.recv().await {
        writer.write_all(&[&(bytes.len() as u64).to_le_bytes()[..], &bytes].concat()).await?;
    }
    Ok(())
}

async fn read_frames(reader: OwnedReadHalf, context: Arc<Context>, max_clock_offset_us: u64) -> Result<()> {
    let (mut reader, mut bytes) = (BufReader::new(reader), Vec::new());
    while let Ok(length) = reader.read_u64_le().await {
        ensure!(
            length <= MAX_VALUE_BYTES,
            "a message of {length} bytes exceeds the limit of {MAX_VALUE_BYTES}"
        );
        bytes.resize(length as usize, 0);
        reader.read_exact(&mut bytes).await?;
        let (mut rest, now_us) = (&bytes[..], context.clock.get_time_us());
        while !rest.is_empty() {
            let (worker_index, mut handoff);
            ((worker_index, handoff), rest) = postcard::take_from_bytes(rest)?;
            // The checker takes the times of one history as exact, so the interval grows by the clocks' difference.
            if let Handoff::Attempt(attempt) = &mut handoff {
                attempt.sent_at_us -= max_clock_offset_us;
                attempt.received_at_us = now_us.min(attempt.received_at_us + max_clock_offset_us);
            }
            context.mailboxes.send_handoff(worker_index, handoff);
        }
    }
    Ok(())
}
