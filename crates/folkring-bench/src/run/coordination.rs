//! Lets the generators of one run share a clock, wait for each other and merge their results.
//!
//! Every generator connects to generator 0. If a few never join, the others divide the whole load among
//! themselves. If one is lost later, the run continues without it and fails. Only the loss of generator 0 ends it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::connection::{
    Connection, MAX_HANDSHAKE_BYTES, configure_stream, poll_listener, read_value, write_value,
};
use super::exchange::{Exchange, accept_peers, bind_exchange_listener, connect_peer};
use crate::clock::Clock;
use crate::options::RunOptions;

const JOIN_TIMEOUT: Duration = Duration::from_secs(120);
/// Once nine in ten generators have joined, the run starts when no other joins for this long.
const LATE_JOIN_TIMEOUT: Duration = Duration::from_secs(30);
/// Generator 0 waits for the others this long, plus twice the time that it needed for the stage itself.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(150);

#[derive(Serialize, Deserialize)]
struct Handshake {
    generator_id: usize,
    fingerprint: u64,
    exchange_port: u16,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Participant {
    /// Its `--generator-index`.
    generator_id: usize,
    /// Where it accepts connections for an [`Exchange`].
    exchange_address: SocketAddr,
}

pub(super) struct Generators {
    /// This generator's position in `participants`.
    pub index: usize,
    /// The generators that joined.
    pub participants: Vec<Participant>,
    /// The time of generator 0.
    pub clock: Clock,
    /// The largest difference between the clocks of two generators when they joined.
    pub clock_error_us: u64,
    /// By `--generator-index`: on generator 0 the others that are not lost, and elsewhere generator 0.
    connections: RefCell<BTreeMap<usize, Connection>>,
    stage_started_at: RefCell<Instant>,
    exchange_listener: Option<TcpListener>,
    fingerprint: u64,
}

impl Generators {
    /// Waits until the generators have joined. They must agree on `fingerprint`, a hash of their inputs.
    pub fn join(options: &RunOptions, fingerprint: u64) -> Result<Self> {
        let mut generators = Self {
            index: 0,
            participants: vec![Participant {
                generator_id: 0,
                exchange_address: SocketAddr::from(([0; 4], 0)),
            }],
            clock: Clock::start_real(),
            clock_error_us: 0,
            connections: RefCell::default(),
            stage_started_at: Instant::now().into(),
            exchange_listener: None,
            fingerprint,
        };
        match options.coordinator.as_deref().filter(|_| options.generator_count > 1) {
            None => {}
            Some(address) if options.generator_index == 0 => generators.accept_others(address, options)?,
            Some(address) => generators
                .connect_to_first(address, options.generator_index)
                .with_context(|| format!("cannot join generator 0 at {address}"))?,
        }
        generators.clock_error_us = generators.agree_on_maximum(generators.clock_error_us)?;
        Ok(generators)
    }

    fn accept_others(&mut self, address: &str, options: &RunOptions) -> Result<()> {
        let listener = TcpListener::bind(address)
            .with_context(|| format!("cannot listen on --coordinator {address}"))?;
        listener.set_nonblocking(true)?;
        self.participants[0].exchange_address =
            self.exchange_listener.insert(bind_exchange_listener(listener.local_addr()?)?).local_addr()?;
        let (expected_count, started_at) = (options.generator_count, Instant::now());
        options.print_progress(format_args!("waiting for {expected_count} generators"));
        let ((sender, accepted), mut last_join_at) = (mpsc::channel(), started_at);
        let connections = self.connections.get_mut();
        while self.participants.len() < expected_count
            && (self.participants.len() * 10 < expected_count * 9
                || last_join_at.elapsed() < LATE_JOIN_TIMEOUT)
        {
            ensure!(
                started_at.elapsed() < JOIN_TIMEOUT,
                "generators {:?} did not join within {JOIN_TIMEOUT:?}",
                Vec::from_iter((1..expected_count).filter(|id| !connections.contains_key(id)))
            );
            if let Some(stream) = poll_listener(&listener)? {
                let (sender, clock, fingerprint) = (sender.clone(), self.clock.clone(), self.fingerprint);
                std::thread::spawn(move || _ = sender.send(accept_handshake(stream, clock, fingerprint)));
            }
            // A connection that fails its handshake is not from a generator of this run.
            for (participant, connection) in accepted.try_iter().flatten() {
                ensure!(
                    connections.insert(participant.generator_id, connection).is_none(),
                    "two generators have index {}",
                    participant.generator_id
                );
                self.participants.push(participant);
                last_join_at = Instant::now();
            }
        }
        self.participants.sort_unstable_by_key(|participant| participant.generator_id);
        self.broadcast_value(&self.participants);
        Ok(())
    }

    fn connect_to_first(&mut self, address: &str, generator_id: usize) -> Result<()> {
        let deadline = Instant::now() + JOIN_TIMEOUT;
        let stream = loop {
            match TcpStream::connect(address) {
                Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(200)),
                result => break configure_stream(result?)?,
            }
        };
        let first_address = stream.peer_addr()?;
        let own_address = SocketAddr::new(stream.local_addr()?.ip(), first_address.port());
        let exchange_port =
            self.exchange_listener.insert(bind_exchange_listener(own_address)?).local_addr()?.port();
        write_value(&stream, &Handshake { generator_id, fingerprint: self.fingerprint, exchange_port })?;
        ensure!(
            read_value::<bool>(&stream, 1)?,
            "its workload, scale, generator count, variations or --max-replica-offers differ"
        );
        let connection = Connection::start(stream, self.clock.clone())?;
        let (clock, round_trip) = connection.measure_clock()?;
        (self.clock, self.clock_error_us) = (clock, round_trip.as_micros() as u64);
        connection.start_heartbeats();
        self.participants =
            connection.receive_value(None).context("it started or stopped without this generator")?;
        self.index =
            (self.participants.iter().position(|participant| participant.generator_id == generator_id))
                .context("its list of participants lacks this generator")?;
        self.participants[0].exchange_address.set_ip(first_address.ip());
        self.connections.get_mut().insert(0, connection);
        Ok(())
    }

    /// On generator 0, the `--generator-index` of each generator that joined and then stopped answering.
    pub fn list_lost_generators(&self) -> Vec<usize> {
        let other_ids = self.participants[1..].iter().map(|participant| participant.generator_id);
        other_ids.filter(|id| self.index == 0 && !self.connections.borrow().contains_key(id)).collect()
    }

    /// Connects to the few generators through which this one exchanges data with all others.
    pub fn open_exchange(&self) -> Result<Exchange> {
        let addresses =
            Vec::from_iter(self.participants.iter().map(|participant| participant.exchange_address));
        let listener = self.exchange_listener.as_ref().context("an exchange needs several generators")?;
        Exchange::open(listener, self.index, &addresses, self.fingerprint)
    }

    /// Returns the index of each other generator, and a connection to it. No [`Exchange`] may be opening meanwhile.
    pub fn connect_to_all(&self) -> Result<Vec<(usize, TcpStream)>> {
        let Some(listener) = &self.exchange_listener else { return Ok(Vec::new()) };
        let mut streams = Vec::new();
        for (index, participant) in self.participants[..self.index].iter().enumerate() {
            streams.push((
                index,
                connect_peer(participant.exchange_address, self.index - index - 1, self.fingerprint)?,
            ));
        }
        let later_count = self.participants.len() - self.index - 1;
        streams.extend((self.index + 1..).zip(accept_peers(listener, later_count, self.fingerprint)?));
        Ok(streams)
    }

    /// Returns each remaining generator's `--generator-index` and value on generator 0, and elsewhere only its own.
    pub fn gather_values<T: Serialize + DeserializeOwned>(&self, value: T) -> Result<Vec<(usize, T)>> {
        let mut values = vec![(self.participants[self.index].generator_id, value)];
        let mut connections = self.connections.borrow_mut();
        if self.index > 0 {
            connections[&0].send_value(&values[0].1).context("generator 0 has stopped")?;
            return Ok(values);
        }
        let deadline = Instant::now() + STRAGGLER_TIMEOUT + self.stage_started_at.borrow().elapsed() * 2;
        connections.retain(|&id, connection| {
            connection.receive_value(Some(deadline)).map(|value| values.push((id, value))).is_ok()
        });
        self.stage_started_at.replace(Instant::now());
        Ok(values)
    }

    fn broadcast_value(&self, value: &impl Serialize) {
        self.connections.borrow_mut().retain(|_, connection| connection.send_value(value).is_ok());
    }

    /// Waits for all generators. Generator 0 applies `combine` to their values, and all get the result.
    pub fn agree_on_value<T: Serialize + DeserializeOwned, U: Serialize + DeserializeOwned>(
        &self,
        value: T,
        combine: impl FnOnce(Vec<T>) -> U,
    ) -> Result<U> {
        let values = self.gather_values(value)?;
        if self.index > 0 {
            return self.connections.borrow()[&0].receive_value(None).context("generator 0 has stopped");
        }
        let result = combine(values.into_iter().map(|entry| entry.1).collect());
        self.broadcast_value(&result);
        Ok(result)
    }

    pub fn agree_on_maximum(&self, value: u64) -> Result<u64> {
        self.agree_on_value(value, |values| values.into_iter().fold(0, u64::max))
    }

    pub fn agree_on_sum(&self, value: u64) -> Result<u64> {
        self.agree_on_value(value, |values| values.into_iter().sum())
    }
}

fn accept_handshake(stream: TcpStream, clock: Clock, fingerprint: u64) -> Result<(Participant, Connection)> {
    let handshake: Handshake = read_value(&stream, MAX_HANDSHAKE_BYTES)?;
    write_value(&stream, &(handshake.fingerprint == fingerprint))?;
    ensure!(handshake.fingerprint == fingerprint, "generator {} has other inputs", handshake.generator_id);
    let exchange_address = SocketAddr::new(stream.peer_addr()?.ip(), handshake.exchange_port);
    Ok((
        Participant { generator_id: handshake.generator_id, exchange_address },
        Connection::start(stream, clock)?,
    ))
}
