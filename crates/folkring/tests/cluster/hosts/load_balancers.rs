//! A cluster behind nginx and haproxy, which run the configurations in `deploy/load-balancers`.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::net::SocketAddrV4;
use std::path::Path;

use folkring_client::{Client, ClientOptions, LiveBook};
use rustix::process::{Pid, Signal, kill_process};

use super::*;
use crate::api::{create_post, read_project_file};

const TLS_NAME: &str = "gateway.example";

struct Balancer {
    process: Child,
    _directory: tempfile::TempDir,
}

impl Balancer {
    /// Replaces the example's names and paths in the shipped configuration.
    fn start(program: &str, hosts: &Hosts, address: SocketAddrV4, tls_name: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (path, config_file) = (directory.path().display(), directory.path().join("config"));
        let name = if program == "nginx" { "nginx.conf" } else { "haproxy.cfg" };
        let mut config = read_project_file(&format!("deploy/load-balancers/{name}"))
            .replace("/etc/folkring/ca.pem", hosts.directory.ca_certificate_file().to_str().unwrap())
            .replace("/etc/folkring", hosts.directory.path().to_str().unwrap())
            .replace("listen 443", &format!("listen {address}"))
            .replace("bind :443", &format!("bind {address}"))
            .replace(TLS_NAME, tls_name);
        for (index, host) in (0..).zip(["alpha", "beta", "gamma"]) {
            config = config.replace(&format!("{host}.example:7400"), &get_gateway(hosts, index).to_string());
        }
        let mut command = Command::new(program);
        if program == "nginx" {
            let paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
                .map(|module| format!("{module}_temp_path {path}/{module};"));
            config = format!(
                "daemon off; master_process off; pid {path}/pid; events {{}} http {{ access_log off; {}\n{config} }}",
                paths.join(" ")
            );
            command.args(["-e", "/dev/null", "-c"]);
        } else {
            command.args(["-q", "-db", "-f"]);
        }
        std::fs::write(&config_file, config).unwrap();
        let mut balancer = Self { process: command.arg(config_file).spawn().unwrap(), _directory: directory };
        wait_until(|| {
            assert_eq!(balancer.process.try_wait().unwrap(), None);
            std::net::TcpStream::connect(address).is_ok()
        });
        balancer
    }
}

impl Drop for Balancer {
    fn drop(&mut self) {
        let _ = (self.process.kill(), self.process.wait());
    }
}

fn get_gateway(hosts: &Hosts, index: u16) -> SocketAddrV4 {
    SocketAddrV4::new(hosts.address, hosts.base_port + index * PORTS_PER_MACHINE)
}

fn allocate_balancer_address() -> SocketAddrV4 {
    SocketAddrV4::new(allocate_address(), 8443)
}

fn start_hosts(address: SocketAddrV4) -> Hosts {
    let options = format!("--loopback-tls --public-endpoint https://{address} --tls-name {TLS_NAME}");
    Hosts::start_with_command(&format!("cluster init {options}"))
}

/// The remote addresses of the IPv4 connections of process `pid`.
fn list_peers(pid: u32) -> BTreeSet<SocketAddrV4> {
    let descriptors = Path::new(&format!("/proc/{pid}/fd")).read_dir().unwrap().flatten();
    let targets = BTreeSet::from_iter(descriptors.filter_map(|entry| entry.path().read_link().ok()));
    let parse_line = |line: &str| {
        let columns = Vec::from_iter(line.split_whitespace());
        let (host, port) = columns[2].split_once(':')?;
        let host = u32::from_str_radix(host, 16).ok()?.to_ne_bytes();
        let address = SocketAddrV4::new(host.into(), u16::from_str_radix(port, 16).ok()?);
        targets.contains(Path::new(&format!("socket:[{}]", columns[9]))).then_some(address)
    };
    std::fs::read_to_string("/proc/net/tcp").unwrap().lines().filter_map(parse_line).collect()
}

fn count_connected_gateways(hosts: &Hosts, pid: u32) -> usize {
    let peers = list_peers(pid);
    (0..3).filter(|&index| peers.contains(&get_gateway(hosts, index))).count()
}

fn build_curl_command(hosts: &Hosts, url: &str) -> Command {
    let token = hosts.directory.read_admin_access().unwrap().token;
    let mut command = Command::new("curl");
    command.args(["--silent", "--fail", "--no-buffer", "--noproxy", "*", "--max-time", "4", url]);
    command.args(["--oauth2-bearer", &token, "--cacert"]).arg(hosts.directory.ca_certificate_file());
    command
}

/// Retries under one id, as the manual asks. Returns the write's revision.
fn post_offer_over_http(hosts: &Hosts, address: SocketAddrV4) -> u64 {
    let mut command = build_curl_command(hosts, &format!("https://{address}/v1/offers"));
    command.args(["--max-time", "2", "--json", &create_post(json!({ "give_good": 9 })).to_string()]);
    let mut result = Value::Null;
    wait_until(|| {
        result = serde_json::from_slice(&command.output().unwrap().stdout).unwrap_or_default();
        result["outcome"] == "COMMITTED"
    });
    parse_u64(&result["revision"])
}

/// Server-sent events, which resume with `Last-Event-ID` as a browser's do.
struct EventReader {
    url: String,
    stream: Option<Child>,
    lines: Option<std::io::Lines<BufReader<std::process::ChildStdout>>>,
    /// Of the events that have offers.
    revisions: Vec<u64>,
}

impl EventReader {
    fn new(address: SocketAddrV4) -> Self {
        Self {
            url: format!("https://{address}/v1/changes"),
            stream: None,
            lines: None,
            revisions: Vec::new(),
        }
    }

    fn read_until(&mut self, hosts: &Hosts, revision: u64) {
        wait_until(|| {
            let lines = self.lines.get_or_insert_with(|| {
                let mut command = build_curl_command(hosts, &self.url);
                command
                    .args(["--header", &format!("Last-Event-ID: {}", self.revisions.last().unwrap_or(&0))]);
                let stream = self.stream.insert(command.stdout(Stdio::piped()).spawn().unwrap());
                BufReader::new(stream.stdout.take().unwrap()).lines()
            });
            for line in lines.map_while(Result::ok) {
                let event: Value =
                    serde_json::from_str(line.strip_prefix("data:").unwrap_or_default()).unwrap_or_default();
                if event["offers"].as_array().is_some_and(|offers| !offers.is_empty()) {
                    self.revisions.push(parse_u64(&event["revision"]));
                }
                if self.revisions.last() >= Some(&revision) {
                    return true;
                }
            }
            self.close_stream();
            false
        });
    }

    fn close_stream(&mut self) {
        self.lines = None;
        if let Some(mut stream) = self.stream.take() {
            let _ = (stream.kill(), stream.wait());
        }
    }
}

impl Drop for EventReader {
    fn drop(&mut self) {
        self.close_stream();
    }
}

fn signal_gateway(hosts: &Hosts, index: usize, signal: Signal) {
    let table: ProcessTable = read_json(&hosts.get_path("data", index).join("run/processes.json")).unwrap();
    let map = hosts.directory.read_map().unwrap();
    let mut processes = map.list_nodes(folkring_wire::Role::Gateway).filter_map(|id| table.nodes.get(&id));
    kill_process(Pid::from_raw(processes.next().unwrap().pid.unwrap() as i32).unwrap(), signal).unwrap();
}

#[tokio::main(flavor = "current_thread")]
async fn download_book(access: ClientAccess) -> folkring_client::Result<()> {
    let options = ClientOptions::new(access.endpoints, access.token, access.ca_certificate_pem);
    LiveBook::open(&Client::connect(options).await?).await.map(drop)
}

fn read_archived_revision(backup: &RunningCommand) -> Option<u64> {
    let output = std::fs::read_to_string(&backup.output).unwrap();
    let parse_line = |line: &str| line.rsplit_once(" revision ")?.1.strip_suffix('.')?.parse().ok();
    output.lines().filter(|line| !line.starts_with("Retrying")).filter_map(parse_line).max()
}

fn check_clients_while_gateways_fail(program: &str) {
    let address = allocate_balancer_address();
    let mut hosts = start_hosts(address);
    let directory = &hosts.directory.clone();
    let balancer = Balancer::start(program, &hosts, address, TLS_NAME);
    let mut events = EventReader::new(address);
    events.read_until(&hosts, post_offer_over_http(&hosts, address));
    let workload = Workload::start(directory);
    let backup = format!("backup {} --follow --interval-ms 100", directory.path().join("archive").display());
    let mut commands =
        [&backup, "watch --after-revision 0"].map(|line| RunningCommand::spawn(directory, line));
    wait_until(|| count_connected_gateways(&hosts, balancer.process.id()) == 3);

    let mut check_clients = |hosts: &Hosts| {
        workload.wait_for_progress();
        let revision = post_offer_over_http(hosts, address);
        events.read_until(hosts, revision);
        wait_until(|| read_archived_revision(&commands[0]) >= Some(revision));
        assert_commands_report_a_new_offer(directory, &mut commands[1..]);
        download_book(directory.read_admin_access().unwrap()).unwrap();
        for pid in commands.iter().map(|command| command.process.id()).chain([std::process::id()]) {
            assert_eq!(count_connected_gateways(hosts, pid), 0, "process {pid} bypasses the balancer");
        }
    };
    for index in 0..3 {
        let mut supervisor = hosts.supervisors[index].take().unwrap();
        supervisor.kill().and_then(|()| supervisor.wait()).unwrap();
        check_clients(&hosts);
        hosts.start_machine(index);
        wait_until(|| {
            hosts.build_machine_command(index).arg("--check-ready").output().unwrap().status.success()
        });
    }
    // One of these has the workload's open write stream.
    for index in 0..3 {
        signal_gateway(&hosts, index, Signal::STOP);
        check_clients(&hosts);
        signal_gateway(&hosts, index, Signal::CONT);
    }
    workload.verify_results();

    let mut expected = EventReader::new(address);
    expected.read_until(&hosts, *events.revisions.last().unwrap());
    assert_eq!(events.revisions, expected.revisions);

    drop(balancer);
    let _balancer = Balancer::start(program, &hosts, address, "other.example");
    let mut command = build_curl_command(&hosts, &format!("https://{address}/healthz"));
    wait_until(|| !command.output().unwrap().status.success());
}

#[test]
#[ignore = "needs nginx and curl on PATH"]
fn clients_stay_on_nginx_while_gateways_fail() {
    check_clients_while_gateways_fail("nginx");
}

#[test]
#[ignore = "needs haproxy and curl on PATH"]
fn clients_stay_on_haproxy_while_gateways_fail() {
    check_clients_while_gateways_fail("haproxy");
}

/// Whether a client that trusts the cluster's authority accepts the certificate in `path` for `name`.
fn has_name(directory: &ClusterDirectory, path: &Path, name: &'static str) -> bool {
    use rustls::pki_types::pem::PemObject;
    use rustls::pki_types::{CertificateDer, UnixTime};

    let (certificate, mut roots) =
        (CertificateDer::from_pem_file(path).unwrap(), rustls::RootCertStore::empty());
    roots.add_parsable_certificates(
        CertificateDer::pem_file_iter(directory.ca_certificate_file()).unwrap().flatten(),
    );
    let certificate = rustls::server::ParsedCertificate::try_from(&certificate).unwrap();
    #[allow(deprecated, reason = "the gateways use this provider")]
    let algorithms = rustls::crypto::ring::default_provider().signature_verification_algorithms.all;
    rustls::client::verify_server_cert_signed_by_trust_anchor(
        &certificate,
        &roots,
        &[],
        UnixTime::now(),
        algorithms,
    )
    .and_then(|()| rustls::client::verify_server_name(&certificate, &name.try_into().unwrap()))
    .is_ok()
}

#[test]
fn running_cluster_gets_public_names_and_keeps_them_for_added_machines_and_new_keys() {
    let mut hosts = Hosts::start();
    let (directory, gateway_endpoints) =
        (&hosts.directory.clone(), hosts.directory.read_endpoints().unwrap());
    let assert_names = |machine_count, expected| {
        let files =
            (0..machine_count).map(|index| directory.path().join(format!("bundle/machine-{index}.pem")));
        for path in files.chain(Some(directory.balancer_certificate_file()).filter(|_| expected)) {
            assert_eq!([TLS_NAME, "localhost"].map(|name| has_name(directory, &path, name)), [expected; 2]);
        }
    };
    assert_names(3, false);
    // This listener never answers.
    let silent_balancer = TcpListener::bind("127.0.0.1:0").unwrap();
    let public_endpoint = format!("https://localhost:{}", silent_balancer.local_addr().unwrap().port());
    run_command(
        directory,
        &format!("cluster settings --public-endpoint {public_endpoint} --tls-name {TLS_NAME}"),
    )
    .unwrap();
    hosts.distribute_bundle();
    run_command(directory, "cluster restart").unwrap();
    assert_eq!(directory.read_endpoints().unwrap(), [public_endpoint]);

    // A client that cannot reach the public endpoint keeps to the gateway that it was given.
    let add_machine =
        format!("cluster add-machines {} --endpoint {}", hosts.format_host(3), gateway_endpoints[0]);
    run_command(directory, &add_machine).unwrap();
    assert_names(4, true);
    (0..3).for_each(|index| hosts.stop_machine(index));
    for step in ["prepare", "activate", "finish"] {
        run_command(directory, &format!("cluster rotate-keys {step}")).unwrap();
    }
    assert_names(4, true);
}
