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
    Connection, MAX_GREETING_BYTES, configure_stream, poll_listener, read_value, write_value,
};
use super::exchange::{Exchange, bind_exchange_listener};
use crate::clock::Clock;
use crate::options::RunOptions;

const JOIN_TIMEOUT: Duration = Duration::from_secs(120);
/// Once nine in ten generators have joined, the run starts when no other joins for this long.
const LATE_JOIN_TIMEOUT: Duration = Duration::from_secs(30);
/// Generator 0 waits for the others this long, plus twice the time that it needed for the stage itself.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(150);

#[derive(Serialize, Deserialize)]
struct Greeting {
    generator_id: usize,
    fingerprint: u64,
    exchange_port: u16,
}

/// A generator's `--generator-index`, and the address on which it accepts connections for an [`Exchange`].
type Member = (usize, SocketAddr);

pub(super) struct Generators {
    /// This generator's position in `members`.
    pub index: usize,
    /// The generators that joined.
    pub members: Vec<Member>,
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
            members: vec![(0, SocketAddr::from(([0; 4], 0)))],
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
        self.members[0].1 =
            self.exchange_listener.insert(bind_exchange_listener(listener.local_addr()?)?).local_addr()?;
        let (expected_count, started_at) = (options.generator_count, Instant::now());
        options.print_progress(format_args!("waiting for {expected_count} generators"));
        let ((sender, greeted), mut last_join_at) = (mpsc::channel(), started_at);
        let connections = self.connections.get_mut();
        while self.members.len() < expected_count
            && (self.members.len() * 10 < expected_count * 9 || last_join_at.elapsed() < LATE_JOIN_TIMEOUT)
        {
            ensure!(
                started_at.elapsed() < JOIN_TIMEOUT,
                "generators {:?} did not join within {JOIN_TIMEOUT:?}",
                Vec::from_iter((1..expected_count).filter(|id| !connections.contains_key(id)))
            );
            if let Some(stream) = poll_listener(&listener)? {
                let (sender, clock, fingerprint) = (sender.clone(), self.clock.clone(), self.fingerprint);
                std::thread::spawn(move || _ = sender.send(answer_greeting(stream, clock, fingerprint)));
            }
            // A connection that fails its greeting is not from a generator of this run.
            for (member, connection) in greeted.try_iter().flatten() {
                ensure!(
                    connections.insert(member.0, connection).is_none(),
                    "two generators have index {}",
                    member.0
                );
                self.members.push(member);
                last_join_at = Instant::now();
            }
        }
        self.members.sort_unstable();
        self.broadcast_value(&self.members);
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
        let exchange_port =
            self.exchange_listener.insert(bind_exchange_listener(first_address)?).local_addr()?.port();
        write_value(&stream, &Greeting { generator_id, fingerprint: self.fingerprint, exchange_port })?;
        ensure!(read_value::<bool>(&stream, 1)?, "it runs another workload, scale or generator count");
        let connection = Connection::start(stream, self.clock.clone())?;
        let (clock, round_trip) = connection.measure_clock()?;
        (self.clock, self.clock_error_us) = (clock, round_trip.as_micros() as u64);
        connection.start_heartbeats();
        self.members =
            connection.receive_value(None).context("it started or stopped without this generator")?;
        self.index = (self.members.iter().position(|member| member.0 == generator_id))
            .context("its list of members lacks this generator")?;
        self.members[0].1.set_ip(first_address.ip());
        self.connections.get_mut().insert(0, connection);
        Ok(())
    }

    /// On generator 0, the `--generator-index` of each generator that joined and then stopped answering.
    pub fn list_lost_generators(&self) -> Vec<usize> {
        let other_ids = self.members[1..].iter().map(|member| member.0);
        other_ids.filter(|id| self.index == 0 && !self.connections.borrow().contains_key(id)).collect()
    }

    /// Connects to the few generators through which this one exchanges data with all others.
    pub fn open_exchange(&self) -> Result<Exchange> {
        let addresses = Vec::from_iter(self.members.iter().map(|member| member.1));
        let listener = self.exchange_listener.as_ref().context("an exchange needs several generators")?;
        Exchange::open(listener, self.index, &addresses, self.fingerprint)
    }

    /// Returns each remaining generator's `--generator-index` and value on generator 0, and elsewhere only its own.
    pub fn gather_values<T: Serialize + DeserializeOwned>(&self, value: T) -> Result<Vec<(usize, T)>> {
        let mut values = vec![(self.members[self.index].0, value)];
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

fn answer_greeting(stream: TcpStream, clock: Clock, fingerprint: u64) -> Result<(Member, Connection)> {
    let greeting: Greeting = read_value(&stream, MAX_GREETING_BYTES)?;
    write_value(&stream, &(greeting.fingerprint == fingerprint))?;
    ensure!(greeting.fingerprint == fingerprint, "generator {} has other inputs", greeting.generator_id);
    let address = SocketAddr::new(stream.peer_addr()?.ip(), greeting.exchange_port);
    Ok(((greeting.generator_id, address), Connection::start(stream, clock)?))
}
