//! One channel to one peer: its output queue, its connections and its reconnect backoff.
//!
//! Either side may dial, and both directions share the connection so that TCP acknowledgements travel
//! with data. If both sides dial at once, the link keeps both connections: each side writes to the one
//! that it established first and reads from both, so no message is lost. Two one-way connections need an
//! acknowledgement for every message, so at a pause in its output each side moves to the same one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Traffic;
use super::frame::{FrameWriter, MAX_RETAINED_BUFFER_BYTES, decode_frames};
use super::handshake::Established;
use super::shaping::{OutputSchedule, Route};
use super::socket::Stream;
use super::versions::PeerVersions;

/// A link fails when a message is sent while more than this is queued for a peer that does not read.
pub const MAX_QUEUED_BYTES: usize = 32 << 20;
/// One connection's share of a turn, so that a bulk transfer cannot delay timers and other links.
const MAX_READ_BYTES_PER_TURN: usize = 512 << 10;
const MIN_READ_BYTES: usize = 16 << 10;
const READ_BUFFER_BYTES: usize = 128 << 10;
const MIN_DIAL_DELAY: Duration = Duration::from_millis(5);
const MAX_DIAL_DELAY: Duration = Duration::from_millis(200);
/// A connection of this age has worked: it resets the backoff, and no dial is concurrent with it.
const STABLE_CONNECTION_AGE: Duration = Duration::from_secs(1);
/// Output moves to the other connection only after this pause, in which the earlier messages normally arrive.
const MIN_PAUSE_FOR_MOVE: Duration = Duration::from_millis(25);

struct Connection {
    stream: Stream,
    input: Vec<u8>,
    peer_incarnation: u64,
    versions: PeerVersions,
    machine_id: Option<u32>,
    is_dialed: bool,
    established_at: Instant,
}

/// Records that a link's sockets have an event, so that a turn polls only those links.
struct Readiness {
    is_ready: AtomicBool,
    task_waker: Waker,
}

impl Wake for Readiness {
    fn wake(self: Arc<Self>) {
        self.is_ready.store(true, Ordering::Release);
        self.task_waker.wake_by_ref();
    }
}

pub struct Link {
    /// At most one dialed and one accepted connection. Output goes to the first.
    connections: Vec<Connection>,
    output: FrameWriter,
    schedule: OutputSchedule,
    /// Whether `output` or the TLS layer holds bytes.
    has_unflushed_output: bool,
    readiness: Option<(Arc<Readiness>, Waker)>,
    pub is_dialing: bool,
    /// Failures since the last stable connection.
    pub failure_count: u32,
    pub next_dial_at: Instant,
    pub last_used_at: Instant,
    last_sent_at: Instant,
}

impl Link {
    pub fn new(now: Instant) -> Self {
        Self {
            connections: Vec::new(),
            output: FrameWriter::default(),
            schedule: OutputSchedule::default(),
            has_unflushed_output: false,
            readiness: None,
            is_dialing: false,
            failure_count: 0,
            next_dial_at: now,
            last_used_at: now,
            last_sent_at: now,
        }
    }

    pub fn is_connected(&self) -> bool {
        !self.connections.is_empty()
    }

    /// For each connection: the machine whose certificate authenticated it, and what its hello stated.
    pub fn list_peers(&self) -> impl Iterator<Item = (Option<u32>, &PeerVersions)> {
        self.connections.iter().map(|connection| (connection.machine_id, &connection.versions))
    }

    pub fn has_unflushed_output(&self) -> bool {
        self.has_unflushed_output
    }

    /// Whether a new connection proves that the peer has closed the existing ones.
    pub fn is_superseded_by(&self, established: &Established, is_dialed: bool, now: Instant) -> bool {
        self.connections.iter().any(|connection| {
            connection.peer_incarnation != established.peer_incarnation
                || connection.is_dialed == is_dialed
                || (!is_dialed && now - connection.established_at > STABLE_CONNECTION_AGE)
        })
    }

    pub fn add_connection(
        &mut self,
        established: Established,
        is_dialed: bool,
        task: &Context,
        now: Instant,
    ) {
        let Established { stream, peer_incarnation, versions, machine_id } = established;
        let input = Vec::new();
        self.connections.push(Connection {
            stream,
            input,
            peer_incarnation,
            versions,
            machine_id,
            is_dialed,
            established_at: now,
        });
        let readiness = Arc::new(Readiness { is_ready: true.into(), task_waker: task.waker().clone() });
        self.readiness = Some((readiness.clone(), readiness.into()));
        self.last_used_at = now;
    }

    /// Closes the connections and discards the queued output.
    pub fn reset(&mut self, now: Instant) {
        let was_stable = self.connections.iter().any(|old| now - old.established_at > STABLE_CONNECTION_AGE);
        let failure_count = if was_stable { 1 } else { self.failure_count.saturating_add(1) };
        let next_dial_at = now + MAX_DIAL_DELAY.min(MIN_DIAL_DELAY * (1 << (failure_count - 1).min(16)));
        *self = Self { is_dialing: self.is_dialing, failure_count, next_dial_at, ..Self::new(now) };
    }

    /// Call it before each message. The two sides must pass opposite values of `prefers_dialed`.
    pub fn select_connection(&mut self, prefers_dialed: bool, now: Instant) {
        if now - self.last_sent_at >= MIN_PAUSE_FOR_MOVE && !self.has_unflushed_output {
            self.connections.sort_by_key(|connection| connection.is_dialed != prefers_dialed);
        }
        (self.last_sent_at, self.last_used_at) = (now, now);
    }

    #[cfg(test)]
    pub fn is_output_dialed(&self) -> bool {
        self.connections[0].is_dialed
    }

    pub fn push_message(&mut self, message: &impl Serialize) -> Result<()> {
        let queued_bytes = self.output.queued_bytes();
        ensure!(queued_bytes <= MAX_QUEUED_BYTES, "queued_bytes {queued_bytes} exceeds {MAX_QUEUED_BYTES}");
        self.output.push_message(message)?;
        self.has_unflushed_output = true;
        Ok(())
    }

    /// Delivers the available messages. Returns whether input remains beyond this turn's share.
    pub fn read_messages<M: DeserializeOwned>(
        &mut self,
        now: Instant,
        mut deliver_message: impl FnMut(M),
    ) -> Result<bool> {
        let Some((readiness, waker)) = &self.readiness else { return Ok(false) };
        if !readiness.is_ready.load(Ordering::Relaxed) || !readiness.is_ready.swap(false, Ordering::Acquire) {
            return Ok(false);
        }
        let mut has_more_input = false;
        for connection in &mut self.connections {
            let byte_count =
                connection.read_messages(&mut Context::from_waker(waker), &mut deliver_message)?;
            has_more_input |= byte_count >= MAX_READ_BYTES_PER_TURN;
        }
        if has_more_input {
            readiness.is_ready.store(true, Ordering::Relaxed);
        }
        self.last_used_at = now;
        Ok(has_more_input)
    }

    /// Makes the queued output due, except what an emulated `route` holds back. Returns when to call it again.
    pub fn schedule_output(&mut self, route: Option<&Route>, now: Instant) -> Option<Instant> {
        self.schedule.advance_time(route, self.output.queued_bytes(), now)
    }

    /// Writes as much of the due output as the socket accepts.
    pub fn write_output(&mut self, task: &mut Context, traffic: &mut Traffic) -> Result<()> {
        let Some(Connection { stream, .. }) = self.connections.first_mut() else { return Ok(()) };
        while self.schedule.due_bytes() > 0 {
            let bytes = &self.output.get_unwritten_bytes()[..self.schedule.due_bytes()];
            let Poll::Ready(byte_count) = stream.as_mut().poll_write(task, bytes)? else {
                return Ok(());
            };
            ensure!(byte_count > 0, "the connection accepts no more data");
            self.output.advance(byte_count);
            self.schedule.record_write(byte_count);
            traffic.write_count += 1;
            traffic.sent_bytes += byte_count as u64;
        }
        self.has_unflushed_output =
            stream.as_mut().poll_flush(task)?.is_pending() || self.output.queued_bytes() > 0;
        Ok(())
    }
}

impl Connection {
    /// Returns the number of bytes read.
    fn read_messages<M: DeserializeOwned>(
        &mut self,
        task: &mut Context,
        mut deliver_message: impl FnMut(M),
    ) -> Result<usize> {
        let mut total_bytes = 0;
        while total_bytes < MAX_READ_BYTES_PER_TURN {
            if self.input.capacity() - self.input.len() < MIN_READ_BYTES {
                self.input.reserve(READ_BUFFER_BYTES);
            }
            if self.input.is_empty() && self.input.capacity() > MAX_RETAINED_BUFFER_BYTES {
                self.input = Vec::with_capacity(READ_BUFFER_BYTES);
            }
            let read = tokio_util::io::poll_read_buf(self.stream.as_mut(), task, &mut self.input)?;
            let Poll::Ready(byte_count) = read else { break };
            ensure!(byte_count > 0, "the peer closed the connection");
            total_bytes += byte_count;
            let consumed = decode_frames(&self.input, &mut deliver_message)?;
            self.input.drain(..consumed);
        }
        Ok(total_bytes)
    }
}
