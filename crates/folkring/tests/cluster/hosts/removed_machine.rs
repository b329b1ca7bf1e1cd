//! Clients that have the endpoint of a removed machine, which still has its certificate.

use folkring_client::{Client, ClientOptions};
use folkring_host::tls::MachineCredentials;

use super::*;

/// Returns the result of the first handshake between a client and a server with the address and the certificate of machine 0,
/// after that machine was removed. The client connects after the removal, with the first `endpoint_count` old endpoints.
fn accept_client_at_removed_machine(endpoint_count: usize) -> Result<(), String> {
    let mut hosts = Hosts::start();
    let directory = &hosts.directory.clone();
    let ClientAccess { endpoints, token, ca_certificate_pem } = directory.read_admin_access().unwrap();
    let machine_pem = std::fs::read_to_string(directory.get_bundle().path.join("machine-0.pem")).unwrap();
    let credentials =
        MachineCredentials::from_pem(ca_certificate_pem.as_ref().unwrap(), &machine_pem).unwrap();
    run_command(directory, &format!("cluster add-machines {}", hosts.format_host(3))).unwrap();
    hosts.distribute_bundle();
    hosts.start_machine(3);
    wait_until_healthy(directory);
    run_command(directory, "cluster remove-machine 0").unwrap();
    wait_for_status(directory, |status| status.is_healthy() && status.machines[0].machine_id == 1);
    hosts.stop_machine(0);
    // A gateway has the map of the removal once its feed has a later write.
    let post =
        run_command(directory, "offer post --member-id 1 --give-good 1 --quantity 1 --want 2:1:1").unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let connector = Connector::new(&token, ca_certificate_pem.as_deref()).unwrap();
    for endpoint in &endpoints[1..] {
        runtime.block_on(async {
            let request = v1::StreamFeedRequest::default();
            let mut frames =
                connector.create_stub(endpoint).unwrap().stream_feed(request).await.unwrap().into_inner();
            while frames.message().await.unwrap().unwrap().last_revision < parse_u64(&post["revision"]) {}
        });
    }

    let options = ClientOptions::new(endpoints[..endpoint_count].to_vec(), token, ca_certificate_pem);
    let options = ClientOptions { max_gateway_count: 4, ..options };
    let connected_client =
        (endpoint_count > 1).then(|| runtime.block_on(Client::connect(options.clone())).unwrap());
    let listener = TcpListener::bind(endpoints[0].trim_start_matches("https://")).unwrap();
    runtime.spawn(async move {
        match connected_client {
            // Reads rotate over the configured endpoints, and probes visit those that have failed.
            Some(client) => while client.get_revision().await.is_ok() {},
            None => drop(Client::connect(options).await),
        }
    });
    listener.set_nonblocking(true).unwrap();
    let mut socket = None;
    wait_until(|| {
        socket = listener.accept().ok();
        socket.is_some()
    });
    let mut connection = rustls::ServerConnection::new(credentials.gateway_config()).unwrap();
    connection.complete_io(&mut socket.unwrap().0).map(drop).map_err(|error| error.to_string())
}

#[test]
fn client_that_has_listed_the_gateways_refuses_the_certificate_of_a_removed_machine() {
    let message = accept_client_at_removed_machine(3).expect_err("the client accepted the certificate");
    assert!(message.contains("CertificateRevoked"), "{message}");
}

#[test]
#[should_panic(expected = "the client accepted the certificate")]
fn known_issue_client_that_has_not_reached_the_cluster_accepts_the_certificate_of_a_removed_machine() {
    accept_client_at_removed_machine(1).expect_err("the client accepted the certificate");
}

#[test]
fn status_ignores_the_nodes_that_accept_a_removed_certificate_because_they_missed_the_removal() {
    let mut hosts = Hosts::start();
    let directory = &hosts.directory.clone();
    run_command(directory, &format!("cluster add-machines {}", hosts.format_host(3))).unwrap();
    hosts.distribute_bundle();
    hosts.start_machine(3);
    wait_until_healthy(directory);
    let outdated_bundle = tempfile::tempdir().unwrap();
    copy_directory(&directory.get_bundle().path, outdated_bundle.path());
    hosts.stop_machine(0);
    run_command(directory, "cluster remove-machine 0").unwrap();
    wait_for_status(directory, |status| status.is_healthy() && status.machines[0].machine_id == 1);
    hosts.start_machine(0);

    // Each request starts with a random one of four certificates.
    for _ in 0..20 {
        let bundle = tempfile::tempdir().unwrap();
        copy_directory(outdated_bundle.path(), bundle.path());
        let status = fetch_cluster_status(&ClusterDirectory::new(bundle.path())).unwrap();
        assert_eq!(status.machines[0].machine_id, 1, "{:?}", status.problems);
    }
}
