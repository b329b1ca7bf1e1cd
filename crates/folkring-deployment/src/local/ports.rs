//! The client ports of a local cluster. They are stored in its map, so a restarted gateway needs the same one.

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv4Addr;
use std::ops::Range;

use anyhow::{Result, ensure};
use folkring_topology::{MAX_MACHINE_COUNT, TopologyError};
use folkring_wire::ClusterMap;
use folkring_wire::map::{MachineAddress, REPLICA_COUNT};
use tokio::net::TcpSocket;

/// Below Linux's ephemeral range, so that no outgoing connection takes the port of a stopped gateway.
const CLIENT_PORTS: Range<u16> = 16_384..32_768;

/// Addresses with free client ports for `machine_count` machines, in addition to those in `existing`. The sockets
/// reserve the ports like those of [`reserve_ports`], so that clusters that are created at the same time share none.
pub fn allocate_addresses(
    existing: &[MachineAddress],
    machine_count: usize,
) -> Result<(Vec<MachineAddress>, Vec<TcpSocket>)> {
    ensure!(machine_count <= MAX_MACHINE_COUNT, TopologyError::MachineCount(machine_count));
    let mut used_ports: BTreeSet<u16> = existing.iter().map(|address| address.client_port).collect();
    let (free_ports, sockets): (Vec<_>, Vec<_>) = (CLIENT_PORTS.map(|_| rand::random_range(CLIENT_PORTS)))
        .filter(|&port| used_ports.insert(port))
        .filter_map(|port| Some((port, bind_port(port, false).ok()?)))
        .take(machine_count)
        .unzip();
    let build_address = |(index, client_port)| MachineAddress {
        host: Ipv4Addr::LOCALHOST.to_string(),
        // Local nodes open no TCP port, but the map identifies a machine by its host and base port.
        base_port: client_port,
        client_port,
        failure_domain: format!("zone-{}", index % REPLICA_COUNT),
    };
    let addresses: Vec<_> = (existing.len()..).zip(free_ports).map(build_address).collect();
    ensure!(
        addresses.len() == machine_count,
        "fewer than {machine_count} ports in {CLIENT_PORTS:?} are free"
    );
    Ok((addresses, sockets))
}

/// Until the result is dropped, no process allocates these ports to another cluster, even while a gateway is down.
/// A port on which something already listens is skipped.
pub fn reserve_ports(map: &ClusterMap) -> Vec<TcpSocket> {
    map.machines.values().filter_map(|machine| bind_port(machine.address.client_port, true).ok()).collect()
}

/// Does not listen, so a listener with `SO_REUSEADDR` can bind the port too.
fn bind_port(port: u16, may_be_reserved: bool) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(may_be_reserved)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use folkring_host::transport::bind_tcp;
    use folkring_topology::{TopologyOptions, plan_cluster};

    use super::*;

    #[tokio::test]
    async fn reserved_port_is_not_allocated_but_accepts_its_gateway() {
        let (addresses, allocation) = allocate_addresses(&[], 3).unwrap();
        let ports: Vec<_> = addresses.iter().map(|address| address.client_port).collect();
        let other_addresses: Vec<_> = (CLIENT_PORTS.filter(|port| !ports.contains(port)))
            .map(|client_port| MachineAddress { client_port, ..Default::default() })
            .collect();
        assert!(ports.iter().all(|&port| bind_port(port, false).is_err()));
        bind_tcp((Ipv4Addr::LOCALHOST, ports[1]).into()).unwrap();
        let options = TopologyOptions::default();
        let _reservations = reserve_ports(&plan_cluster(addresses, &options).unwrap());
        drop(allocation);
        assert!(allocate_addresses(&other_addresses, 1).is_err());
        bind_tcp((Ipv4Addr::LOCALHOST, ports[0]).into()).unwrap();
    }
}
