//! Host lists. Each line is `HOST[:BASE_PORT] [FAILURE_DOMAIN] [cores=N]`; a slash may replace a space.
//!
//! A machine's gateway listens on its base port, and its nodes on the ports that follow.

use std::collections::BTreeMap;
use std::net::Ipv6Addr;
use std::num::NonZeroU16;

use anyhow::{Context, Result, ensure};
use folkring_host::addresses::parse_loopback_address;
use folkring_wire::ClusterMap;
use folkring_wire::map::MachineAddress;
use rustls::pki_types::ServerName;

pub const DEFAULT_BASE_PORT: u16 = 7400;
/// The ports reserved for each machine at least, because the controller adds nodes later.
pub(crate) const MIN_PORT_COUNT: u32 = 100;
const SEPARATORS: [char; 3] = [' ', '\t', '/'];

#[derive(Debug)]
pub struct Host {
    pub address: MachineAddress,
    pub core_count: Option<NonZeroU16>,
}

/// Parses `text`, ignoring empty lines and comments that start with `#`.
pub fn parse_host_list(text: &str, default_base_port: u16) -> Result<Vec<Host>> {
    let entries = text.lines().map(|line| line.split('#').next().unwrap_or_default().trim());
    (entries.filter(|entry| !entry.is_empty()))
        .map(|entry| parse_host(entry, default_base_port).with_context(|| format!("invalid host {entry:?}")))
        .collect()
}

fn parse_host(entry: &str, default_base_port: u16) -> Result<Host> {
    let (entry, core_count) =
        match entry.rsplit_once(SEPARATORS).map(|(rest, last)| (rest, last.strip_prefix("cores="))) {
            Some((rest, Some(count))) => {
                (rest, Some(count.parse().with_context(|| format!("invalid core count {count:?}"))?))
            }
            _ => (entry, None),
        };
    Ok(Host { address: parse_address(entry, default_base_port)?, core_count })
}

fn parse_address(entry: &str, default_base_port: u16) -> Result<MachineAddress> {
    let (authority, failure_domain) = entry.split_once(SEPARATORS).unwrap_or((entry, ""));
    let has_port = !authority.ends_with(']') && authority.parse::<Ipv6Addr>().is_err();
    let (host, port) = match authority.rsplit_once(':').filter(|_| has_port) {
        Some((host, port)) => (host, port.parse().with_context(|| format!("invalid port {port:?}"))?),
        None => (authority, default_base_port),
    };
    let max_port = (u32::from(u16::MAX) - MIN_PORT_COUNT) as u16;
    ensure!((1..=max_port).contains(&port), "base port {port} is outside the range 1 to {max_port}");
    let host = host.trim_start_matches('[').trim_end_matches(']').to_lowercase();
    ensure!(ServerName::try_from(host.as_str()).is_ok(), "{host:?} is neither a host name nor an IP address");
    Ok(MachineAddress {
        host,
        client_port: port,
        base_port: port + 1,
        failure_domain: failure_domain.trim().into(),
    })
}

/// Checks that the machines of `map` and the `added` ones can reach each other and have ports of their own.
pub fn check_addresses(map: &ClusterMap, added: &[MachineAddress]) -> Result<()> {
    let mut port_counts = BTreeMap::new();
    map.nodes.values().for_each(|node| *port_counts.entry(node.machine_id).or_insert(1) += 1);
    let existing = (map.machines.iter())
        .map(|(machine_id, machine)| (&machine.address, port_counts.get(machine_id).copied().unwrap_or(0)));
    let mut port_ranges: Vec<_> = (existing.chain(added.iter().map(|address| (address, 0))))
        .map(|(address, count)| {
            (address.host.as_str(), u32::from(address.client_port), MIN_PORT_COUNT.max(count))
        })
        .collect();
    port_ranges.sort_unstable();
    for &[(host, port, port_count), (next_host, next_port, _)] in port_ranges.array_windows() {
        ensure!(
            host != next_host || port + port_count <= next_port,
            "two machines on host {host} have base ports {port} and {next_port}, less than {port_count} apart"
        );
        ensure!(
            parse_loopback_address(host).is_some() == parse_loopback_address(next_host).is_some(),
            "hosts {host} and {next_host} cannot reach each other: only one of them is a loopback address"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_ports_domains_and_ipv6_addresses() {
        let text =
            "# hosts\r\nA.example\n\nb.example:9000\track 1 cores=8 # spare\n::1/east\n[::1]:9100/cores=2\n";
        let hosts = parse_host_list(text, 7400).unwrap();
        assert!(hosts.iter().map(|host| host.core_count).eq([0, 8, 0, 2].map(NonZeroU16::new)));
        let actual: Vec<_> = (hosts.iter().map(|host| &host.address))
            .map(|address| (address.host.as_str(), address.client_port, address.failure_domain.as_str()))
            .collect();
        let expected = [
            ("a.example", 7400, ""),
            ("b.example", 9000, "rack 1"),
            ("::1", 7400, "east"),
            ("::1", 9100, ""),
        ];
        assert_eq!(actual, expected);
    }

    #[test]
    fn names_the_invalid_entry() {
        for entry in
            ["a.example:0", "a.example:65535", "a.example:x", "http://a.example", "a,b", ":7400", "a cores=0"]
        {
            assert!(parse_host_list(entry, 7400).unwrap_err().to_string().contains(entry));
        }
    }

    #[test]
    fn rejects_overlapping_ports_and_unreachable_hosts() {
        let check_hosts = |text| {
            let addresses = parse_host_list(text, 7400).unwrap().into_iter().map(|host| host.address);
            check_addresses(&ClusterMap::default(), &Vec::from_iter(addresses))
        };
        assert!(check_hosts("a.example\nb.example\na.example:7500").is_ok());
        assert!(check_hosts("a.example\nb.example\na.example:7499").is_err());
        assert!(check_hosts("a.example\nlocalhost").is_err());
    }
}
