//! Where nodes and gateways listen, as derived from the cluster map.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use anyhow::{Context, Result};
use folkring_wire::{ClusterMap, MachineId, NodeId, Role};
use tokio::net::TcpListener;

use crate::bundle::ClusterConfig;
use crate::transport::{Address, bind_tcp};

pub fn format_socket_name(cluster_id: u128, node_id: NodeId) -> String {
    format!("folkring/{cluster_id:032x}/{node_id}")
}

/// The address of `peer` for a process on `own_machine`, which is `None` for a command-line tool.
pub fn resolve_node_address(
    cluster_id: u128,
    map: &ClusterMap,
    own_machine: Option<MachineId>,
    peer: NodeId,
) -> Option<Address> {
    let node = map.nodes.get(&peer)?;
    if map.is_local || own_machine == Some(node.machine_id) {
        return Some(Address::Local { socket_name: format_socket_name(cluster_id, peer) });
    }
    let machine = &map.machines.get(&node.machine_id)?.address;
    let port = machine.base_port.checked_add(node.port_index)?;
    Some(Address::Remote { host: machine.host.clone(), port, machine_id: node.machine_id.0 })
}

/// The URL of every gateway.
pub fn list_endpoints(config: &ClusterConfig, map: &ClusterMap) -> Vec<String> {
    map.list_nodes(Role::Gateway).map(|gateway| format_endpoint(config, map, gateway)).collect()
}

/// The URLs that clients use: the public endpoint if the cluster has one.
pub fn list_client_endpoints(config: &ClusterConfig, map: &ClusterMap) -> Vec<String> {
    config.public_endpoint.clone().map_or_else(|| list_endpoints(config, map), |endpoint| vec![endpoint])
}

pub fn format_endpoint(config: &ClusterConfig, map: &ClusterMap, gateway: NodeId) -> String {
    let address = &map.machines[&map.nodes[&gateway].machine_id].address;
    let (host, port) = (&address.host, address.client_port);
    let scheme = if uses_client_tls(config, host) { "https" } else { "http" };
    if host.contains(':') {
        format!("{scheme}://[{host}]:{port}")
    } else {
        format!("{scheme}://{host}:{port}")
    }
}

pub fn uses_client_tls(config: &ClusterConfig, host: &str) -> bool {
    config.loopback_tls || parse_loopback_address(host).is_none()
}

/// Listens only on loopback if `host` is a loopback address, and on every interface otherwise.
pub fn bind_host_port(host: &str, port: u16) -> Result<TcpListener> {
    let result = match parse_loopback_address(host) {
        Some(address) => bind_tcp((address, port).into()),
        None => bind_tcp((Ipv6Addr::UNSPECIFIED, port).into())
            .or_else(|_| bind_tcp((Ipv4Addr::UNSPECIFIED, port).into())),
    };
    result.with_context(|| format!("cannot listen on port {port}"))
}

pub fn parse_loopback_address(host: &str) -> Option<IpAddr> {
    let address = if host == "localhost" { Some(Ipv4Addr::LOCALHOST.into()) } else { host.parse().ok() };
    address.filter(IpAddr::is_loopback)
}
