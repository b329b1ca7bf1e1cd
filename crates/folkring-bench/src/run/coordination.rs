//! Lets the generators of one run share a clock, wait for each other and merge their results.
//!
//! Every generator connects to generator 0. They exchange only values: times, counts, measurements and
//! checker summaries. A generator that fails closes its connection, which ends the run on all others.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::clock::Clock;
use crate::options::RunOptions;

const JOIN_TIMEOUT: Duration = Duration::from_secs(120);
const GREETING_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than any stage of a run, so that it only expires if a generator's machine is lost.
const STAGE_TIMEOUT: Duration = Duration::from_secs(1800);
const MAX_GREETING_BYTES: u64 = 64;
const MAX_VALUE_BYTES: u64 = 1 << 30;
const CLOCK_SAMPLE_COUNT: usize = 4;

pub(super) struct Generators {
    index: usize,
    /// On generator 0, the connections of generators 1 and up. Elsewhere, the connection to generator 0.
    connections: Vec<TcpStream>,
    /// The time of generator 0, within half a round trip.
    pub clock: Clock,
}

fn send_value(mut connection: &TcpStream, value: &impl Serialize) -> Result<()> {
    let mut frame = postcard::to_extend(value, vec![0; 8])?;
    let length = frame.len() as u64 - 8;
    frame[..8].copy_from_slice(&length.to_le_bytes());
    Ok(connection.write_all(&frame)?)
}

fn receive_value<T: DeserializeOwned>(mut connection: &TcpStream, max_bytes: u64) -> Result<T> {
    let mut prefix = [0; 8];
    connection.read_exact(&mut prefix)?;
    let length = u64::from_le_bytes(prefix);
    ensure!(length <= max_bytes, "a message of {length} bytes exceeds the limit of {max_bytes}");
    let mut payload = Vec::new();
    connection.take(length).read_to_end(&mut payload)?;
    Ok(postcard::from_bytes(&payload)?)
}

impl Generators {
    /// Waits until all generators have joined. They must agree on `fingerprint`, a hash of their inputs.
    pub fn join(options: &RunOptions, fingerprint: u64) -> Result<Self> {
        let mut generators =
            Self { index: options.generator_index, connections: Vec::new(), clock: Clock::start_real() };
        match options.coordinator.as_deref().filter(|_| options.generator_count > 1) {
            None => {}
            Some(address) if generators.index == 0 => {
                generators.accept_others(address, options.generator_count, fingerprint)?
            }
            Some(address) => generators
                .connect_to_first(address, fingerprint)
                .with_context(|| format!("cannot join generator 0 at {address}"))?,
        }
        for connection in &generators.connections {
            connection.set_read_timeout(Some(STAGE_TIMEOUT))?;
        }
        Ok(generators)
    }

    fn accept_others(&mut self, address: &str, generator_count: usize, fingerprint: u64) -> Result<()> {
        let listener = TcpListener::bind(address)
            .with_context(|| format!("cannot listen on --coordinator {address}"))?;
        listener.set_nonblocking(true)?;
        let deadline = Instant::now() + JOIN_TIMEOUT;
        let mut connections: Vec<Option<TcpStream>> = (1..generator_count).map(|_| None).collect();
        while let Some(absent_index) = connections.iter().position(Option::is_none) {
            ensure!(
                Instant::now() < deadline,
                "generator {} did not join within {JOIN_TIMEOUT:?}",
                absent_index + 1
            );
            match listener.accept() {
                // A connection that fails its greeting is not from a generator of this run.
                Ok((connection, _)) => {
                    if let Ok(index) = self.answer_greeting(&connection, fingerprint)
                        && let Some(entry) = connections.get_mut(index.wrapping_sub(1))
                    {
                        ensure!(entry.replace(connection).is_none(), "two generators have index {index}");
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    std::thread::sleep(Duration::from_millis(5))
                }
                Err(error) => bail!("cannot accept a generator on {address}: {error}"),
            }
        }
        self.connections = connections.into_iter().flatten().collect();
        Ok(())
    }

    fn answer_greeting(&self, connection: &TcpStream, fingerprint: u64) -> Result<usize> {
        connection.set_nonblocking(false)?;
        connection.set_nodelay(true)?;
        connection.set_read_timeout(Some(GREETING_TIMEOUT))?;
        let (index, received_fingerprint): (usize, u64) = receive_value(connection, MAX_GREETING_BYTES)?;
        send_value(connection, &(received_fingerprint == fingerprint))?;
        ensure!(received_fingerprint == fingerprint, "generator {index} has other inputs");
        for _ in 0..CLOCK_SAMPLE_COUNT {
            receive_value::<()>(connection, 0)?;
            send_value(connection, &self.clock.get_time_us())?;
        }
        Ok(index)
    }

    fn connect_to_first(&mut self, address: &str, fingerprint: u64) -> Result<()> {
        let deadline = Instant::now() + JOIN_TIMEOUT;
        let connection = loop {
            match TcpStream::connect(address) {
                Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(200)),
                result => break result?,
            }
        };
        connection.set_nodelay(true)?;
        connection.set_read_timeout(Some(JOIN_TIMEOUT))?;
        send_value(&connection, &(self.index, fingerprint))?;
        ensure!(receive_value::<bool>(&connection, 1)?, "it runs another workload, scale or generator count");
        let mut shortest_round_trip = Duration::MAX;
        for _ in 0..CLOCK_SAMPLE_COUNT {
            let sent_at = Instant::now();
            send_value(&connection, &())?;
            let origin_us = receive_value(&connection, MAX_GREETING_BYTES)?;
            let round_trip = sent_at.elapsed();
            if round_trip < shortest_round_trip {
                shortest_round_trip = round_trip;
                self.clock = Clock::Real { origin: sent_at + round_trip / 2, origin_us };
            }
        }
        self.connections = vec![connection];
        Ok(())
    }

    /// Returns every generator's value on generator 0, and only `value` elsewhere.
    pub fn gather_values<T: Serialize + DeserializeOwned>(&self, value: T) -> Result<Vec<T>> {
        if self.index > 0 {
            send_value(&self.connections[0], &value).context("generator 0 has stopped")?;
            return Ok(vec![value]);
        }
        let others = self.connections.iter().zip(1..).map(|(connection, index)| {
            receive_value(connection, MAX_VALUE_BYTES)
                .with_context(|| format!("generator {index} has stopped"))
        });
        std::iter::once(Ok(value)).chain(others).collect()
    }

    /// Waits for all generators. Generator 0 applies `combine` to their values, and all get the result.
    pub fn agree_on_value(&self, value: u64, combine: impl FnOnce(Vec<u64>) -> u64) -> Result<u64> {
        let values = self.gather_values(value)?;
        if self.index > 0 {
            return receive_value(&self.connections[0], MAX_VALUE_BYTES).context("generator 0 has stopped");
        }
        let result = combine(values);
        self.connections.iter().try_for_each(|connection| send_value(connection, &result))?;
        Ok(result)
    }

    pub fn agree_on_maximum(&self, value: u64) -> Result<u64> {
        self.agree_on_value(value, |values| values.into_iter().fold(0, u64::max))
    }
}
