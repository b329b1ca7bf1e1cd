//! TCP connections between generators, which carry length-prefixed postcard values.
//!
//! A lost machine does not close its connections, and a stage can take minutes. Heartbeats tell the two apart.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::clock::Clock;

/// A peer that sends or accepts nothing for this long is lost.
pub(super) const PEER_TIMEOUT: Duration = Duration::from_secs(30);
pub(super) const MAX_HANDSHAKE_BYTES: u64 = 64;
pub(super) const MAX_VALUE_BYTES: u64 = 1 << 30;
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// Clock samples are taken until one has this round trip, within these bounds on their number.
const TARGET_ROUND_TRIP: Duration = Duration::from_millis(20);
const CLOCK_SAMPLE_COUNTS: std::ops::Range<usize> = 3..12;

pub(super) fn write_value(mut stream: &TcpStream, value: &impl Serialize) -> Result<()> {
    let mut frame = postcard::to_extend(value, vec![0; 8])?;
    let length = frame.len() as u64 - 8;
    frame[..8].copy_from_slice(&length.to_le_bytes());
    Ok(stream.write_all(&frame)?)
}

pub(super) fn read_value<T: DeserializeOwned>(mut stream: &TcpStream, max_bytes: u64) -> Result<T> {
    let mut prefix = [0; 8];
    stream.read_exact(&mut prefix)?;
    let length = u64::from_le_bytes(prefix);
    ensure!(length <= max_bytes, "a message of {length} bytes exceeds the limit of {max_bytes}");
    let mut payload = Vec::new();
    stream.take(length).read_to_end(&mut payload)?;
    Ok(postcard::from_bytes(&payload)?)
}

pub(super) fn configure_stream(stream: TcpStream) -> Result<TcpStream> {
    stream.set_nonblocking(false)?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(PEER_TIMEOUT))?;
    stream.set_write_timeout(Some(PEER_TIMEOUT))?;
    Ok(stream)
}

/// Returns a pending connection of a non-blocking `listener`, or `None` after a short sleep.
pub(super) fn poll_listener(listener: &TcpListener) -> Result<Option<TcpStream>> {
    match listener.accept() {
        Err(error) if error.kind() == ErrorKind::WouldBlock => {
            std::thread::sleep(Duration::from_millis(5));
            Ok(None)
        }
        result => Ok(Some(configure_stream(result?.0)?)),
    }
}

#[derive(Serialize, Deserialize)]
enum Message {
    /// Also the heartbeat.
    TimeRequest,
    Time(u64),
    Value(Bytes),
}

/// Connects generator 0 with another generator. A thread reads it continuously.
pub(super) struct Connection {
    writer: Arc<Mutex<TcpStream>>,
    values: Receiver<Bytes>,
    times_us: Receiver<u64>,
}

impl Connection {
    /// Answers the peer's heartbeats with the time of `clock`.
    pub fn start(stream: TcpStream, clock: Clock) -> Result<Self> {
        let writer = Arc::new(Mutex::new(stream.try_clone()?));
        let ((value_sender, values), (time_sender, times_us)) = (mpsc::channel(), mpsc::sync_channel(1));
        let connection = Self { writer: Arc::clone(&writer), values, times_us };
        std::thread::Builder::new().name("bench-peer".into()).spawn(move || -> Result<()> {
            loop {
                match read_value(&stream, MAX_VALUE_BYTES)? {
                    Message::TimeRequest => write_value(&writer.lock(), &Message::Time(clock.get_time_us()))?,
                    Message::Time(time_us) => _ = time_sender.try_send(time_us),
                    Message::Value(value) => value_sender.send(value)?,
                }
            }
        })?;
        Ok(connection)
    }

    pub fn start_heartbeats(&self) {
        let writer = Arc::downgrade(&self.writer);
        std::thread::spawn(move || {
            while writer
                .upgrade()
                .is_some_and(|writer| write_value(&writer.lock(), &Message::TimeRequest).is_ok())
            {
                std::thread::sleep(HEARTBEAT_INTERVAL);
            }
        });
    }

    /// Returns the peer's clock and the round trip of its best sample, which is twice its largest error. Call
    /// it before [`Self::start_heartbeats`].
    pub fn measure_clock(&self) -> Result<(Clock, Duration)> {
        let mut best = (Clock::start_real(), Duration::MAX);
        for sample_count in 1..CLOCK_SAMPLE_COUNTS.end {
            let sent_at = Instant::now();
            write_value(&self.writer.lock(), &Message::TimeRequest)?;
            let origin_us = self.times_us.recv_timeout(PEER_TIMEOUT)?;
            let round_trip = sent_at.elapsed();
            if round_trip < best.1 {
                best = (Clock::Real { origin: sent_at + round_trip / 2, origin_us }, round_trip);
            }
            if sample_count >= CLOCK_SAMPLE_COUNTS.start && best.1 <= TARGET_ROUND_TRIP {
                break;
            }
        }
        Ok(best)
    }

    pub fn send_value(&self, value: &impl Serialize) -> Result<()> {
        let message = Message::Value(postcard::to_stdvec(value)?.into());
        write_value(&self.writer.lock(), &message)
    }

    /// Fails if the peer is lost, or at `deadline`.
    pub fn receive_value<T: DeserializeOwned>(&self, deadline: Option<Instant>) -> Result<T> {
        let value = match deadline {
            Some(deadline) => self.values.recv_timeout(deadline.saturating_duration_since(Instant::now()))?,
            None => self.values.recv()?,
        };
        Ok(postcard::from_bytes(&value)?)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        // Ends the reading thread. It fails only if the peer has closed the connection already.
        let _ = self.writer.lock().shutdown(Shutdown::Both);
    }
}
