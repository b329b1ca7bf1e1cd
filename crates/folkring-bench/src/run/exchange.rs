//! Delivers data from every generator to every other over a logarithmic number of connections.
//!
//! In round `k` each generator sends to the one `2^k` positions after it (Bruck's algorithm). A message travels
//! in the rounds that the binary digits of its distance name, and a broadcast doubles its holders each round.
//! With 350 generators each has 9 connections in either direction.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream};
use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::connection::{
    MAX_HANDSHAKE_BYTES, MAX_VALUE_BYTES, PEER_TIMEOUT, configure_stream, poll_listener, read_value,
    write_value,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Message {
    pub source: usize,
    /// `None` addresses every generator.
    pub destination: Option<usize>,
    pub payload: Bytes,
}

/// Listens on the first free port after that of the coordinator, so that a firewall can allow it.
pub(super) fn bind_exchange_listener(coordinator: SocketAddr) -> Result<TcpListener> {
    let host: IpAddr = match coordinator.ip() {
        host if host.is_loopback() => host,
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let listener = (coordinator.port()..=u16::MAX)
        .skip(1)
        .find_map(|port| TcpListener::bind((host, port)).ok())
        .with_context(|| format!("no port above {} is free", coordinator.port()))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

pub(super) struct Exchange {
    index: usize,
    generator_count: usize,
    /// The outgoing and the incoming stream of each round.
    rounds: Vec<(TcpStream, TcpStream)>,
}

impl Exchange {
    pub fn open(
        listener: &TcpListener,
        index: usize,
        addresses: &[SocketAddr],
        fingerprint: u64,
    ) -> Result<Self> {
        let generator_count = addresses.len();
        let round_count = generator_count.next_power_of_two().ilog2() as usize;
        let connect_round = |round: usize| {
            connect_peer(addresses[(index + (1 << round)) % generator_count], round, fingerprint)
        };
        std::thread::scope(|scope| {
            let threads =
                Vec::from_iter((0..round_count).map(|round| scope.spawn(move || connect_round(round))));
            let outgoing =
                threads.into_iter().map(|thread| thread.join().expect("connecting does not panic"));
            let outgoing = outgoing.collect::<Result<Vec<_>>>()?;
            let incoming = accept_peers(listener, round_count, fingerprint)?;
            Ok(Self { index, generator_count, rounds: outgoing.into_iter().zip(incoming).collect() })
        })
    }

    /// Returns the messages of all generators that are addressed to this one, in the order of their sources.
    pub fn deliver_messages(self, mut messages: Vec<Message>) -> Result<Vec<Message>> {
        let Self { index, generator_count, rounds } = self;
        let get_distance = |from: usize, to: usize| (to + generator_count - from) % generator_count;
        for (round, (outgoing, incoming)) in rounds.iter().enumerate() {
            let is_forwarded = |message: &Message| match message.destination {
                Some(destination) => get_distance(index, destination) >> round & 1 == 1,
                None => get_distance(message.source, index) + (1 << round) < generator_count,
            };
            let forwarded = Vec::from_iter(messages.iter().filter(|message| is_forwarded(message)).cloned());
            messages.retain(|message| message.destination.is_none() || !is_forwarded(message));
            std::thread::scope(|scope| {
                let mut frames = forwarded.into_iter().map(Some).chain([None]);
                let sender = scope.spawn(move || frames.try_for_each(|frame| write_value(outgoing, &frame)));
                while let Some(message) = read_value(incoming, MAX_VALUE_BYTES)? {
                    messages.push(message);
                }
                sender.join().map_err(|_| anyhow!("the sending thread panicked"))?
            })
            .with_context(|| format!("round {round} of the exchange between generators failed"))?;
        }
        messages.sort_by_key(|message| message.source);
        Ok(messages)
    }
}

/// The connection gets `position` in the result of the peer's [`accept_peers`].
pub(super) fn connect_peer(address: SocketAddr, position: usize, fingerprint: u64) -> Result<TcpStream> {
    let stream = TcpStream::connect_timeout(&address, PEER_TIMEOUT)
        .with_context(|| format!("cannot connect to the generator at {address}"))?;
    let stream = configure_stream(stream)?;
    write_value(&stream, &(fingerprint, position)).map(|()| stream)
}

pub(super) fn accept_peers(
    listener: &TcpListener,
    peer_count: usize,
    fingerprint: u64,
) -> Result<Vec<TcpStream>> {
    let (mut streams, started_at) = (Vec::from_iter((0..peer_count).map(|_| None)), Instant::now());
    while let missing_count @ 1.. = streams.iter().filter(|stream| stream.is_none()).count() {
        ensure!(
            started_at.elapsed() < PEER_TIMEOUT,
            "{missing_count} of {peer_count} generators did not connect"
        );
        if let Some(stream) = poll_listener(listener)?
            && let Ok((received_fingerprint, position)) =
                read_value::<(u64, usize)>(&stream, MAX_HANDSHAKE_BYTES)
            && received_fingerprint == fingerprint
            && position < peer_count
        {
            streams[position] = Some(stream);
        }
    }
    Ok(streams.into_iter().flatten().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_message(source: usize, destination: Option<usize>) -> Message {
        Message { source, destination, payload: format!("{source} to {destination:?}").into() }
    }

    #[test]
    fn delivers_each_message_once_to_each_recipient() {
        for count in [2, 3, 4, 11] {
            let listeners = Vec::from_iter((0..count).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
            let addresses = &Vec::from_iter(listeners.iter().map(|listener| listener.local_addr().unwrap()));
            let run_generator = |index: usize| {
                let messages = (0..count).map(Some).chain([None]).map(|to| create_message(index, to));
                let exchange = Exchange::open(&listeners[index], index, addresses, 1).unwrap();
                let mut received = exchange.deliver_messages(messages.collect()).unwrap();
                received.sort_by_key(|message| (message.source, message.destination));
                let expected =
                    (0..count).flat_map(|from| [None, Some(index)].map(|to| create_message(from, to)));
                assert_eq!(received, Vec::from_iter(expected));
            };
            std::thread::scope(|scope| {
                (0..count).for_each(|index| _ = scope.spawn(move || run_generator(index)))
            });
        }
    }
}
