//! Commands that meet hosts of release 0.2.0, whose nodes accept the certificate and then close the connection without a hello.

use std::sync::Arc;

use folkring_deployment::fetch_cluster_status;
use folkring_wire::MachineId;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use super::Hosts;
use crate::api::wait_until;
use crate::support::*;

/// Answers on the ports of the nodes of `machine_id` until `runtime` is dropped.
fn emulate_earlier_release(runtime: &Runtime, hosts: &Hosts, machine_id: MachineId) {
    let map = hosts.directory.read_map().unwrap();
    let credentials = Arc::new(hosts.directory.get_bundle().read_credentials(machine_id).unwrap());
    for node in map.nodes.values().filter(|node| node.machine_id == machine_id) {
        let port = map.machines[&machine_id].address.base_port + node.port_index;
        let listener = runtime.block_on(TcpListener::bind((hosts.address, port))).unwrap();
        let credentials = credentials.clone();
        runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let credentials = credentials.clone();
                tokio::spawn(async move {
                    if let Ok((mut stream, _)) = credentials.accept_link(stream).await {
                        let _ = tokio::io::AsyncReadExt::read_u8(&mut stream).await;
                    }
                });
            }
        });
    }
}

#[test]
fn commands_name_the_earlier_release_if_only_one_machine_was_upgraded() {
    let (mut hosts, runtime) = (Hosts::create(), Runtime::new().unwrap());
    hosts.start_machine(0);
    wait_until(|| fetch_cluster_status(&hosts.directory).unwrap().machines[0].version.is_some());
    [1, 2].into_iter().for_each(|id| emulate_earlier_release(&runtime, &hosts, MachineId(id)));
    for command in ["cluster status", "cluster restart --timeout 1s"] {
        wait_until(|| {
            run_command(&hosts.directory, command).is_err_and(|message| message.contains("0.2.0 or earlier"))
        });
    }
}
