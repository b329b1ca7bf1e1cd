//! `cluster bootstrap`, with machines that wait for it.

use super::*;

fn start_waiting_machine(hosts: &mut Hosts, index: usize) {
    let mut command = hosts.build_machine_command(index);
    command.arg("--await-bootstrap").stdout(Stdio::null()).stderr(Stdio::null());
    hosts.supervisors[index] = Some(command.spawn().unwrap());
}

fn wait_for_bootstrap_error(hosts: &Hosts, expected_text: &str) {
    wait_until(|| {
        run_command(&hosts.directory, "cluster bootstrap --timeout 1s").unwrap_err().contains(expected_text)
    });
}

fn has_started_nodes(hosts: &Hosts, index: usize) -> bool {
    hosts.get_path("data", index).join("logs").exists()
}

#[test]
fn starts_a_cluster_once_and_never_again_from_emptied_machines() {
    let mut hosts = Hosts::create();
    let directory = &hosts.directory.clone();
    (0..2).for_each(|index| start_waiting_machine(&mut hosts, index));
    wait_for_bootstrap_error(&hosts, &format!("machines 2 ({}) do not run", hosts.address));
    assert_command_fails(
        &ClusterDirectory::new(hosts.get_path("bundle", 0)),
        "cluster bootstrap",
        "cluster init",
    );
    let early_copy = tempfile::tempdir().unwrap();
    copy_directory(&hosts.get_path("data", 0), early_copy.path());
    start_waiting_machine(&mut hosts, 2);
    assert_eq!(run_command(directory, "cluster bootstrap").unwrap()["bootstrapped"], true);
    wait_until_healthy(directory);

    // The cluster has no write yet, so only its leader shows that it has started.
    hosts.erase_machine(1);
    start_waiting_machine(&mut hosts, 1);
    wait_until(|| has_started_nodes(&hosts, 1));
    wait_until_healthy(directory);
    Workload::start(directory).verify_results();

    (0..3).for_each(|index| hosts.erase_machine(index));
    copy_directory(early_copy.path(), &hosts.get_path("data", 0));
    (0..3).for_each(|index| start_waiting_machine(&mut hosts, index));
    wait_until(|| {
        (0..3).all(|index| {
            std::net::TcpStream::connect((hosts.address, hosts.base_port + index * PORTS_PER_MACHINE + 99))
                .is_ok()
        })
    });
    assert_eq!(run_command(directory, "cluster bootstrap").unwrap()["bootstrapped"], false);
    assert!(!(0..3).any(|index| has_started_nodes(&hosts, index)));

    // This is the record of a command that was killed before it saw the leader.
    let record_file = directory.path().join("bootstrap.json");
    let record = std::fs::read_to_string(&record_file).unwrap();
    std::fs::write(record_file, record.replace("true", "false")).unwrap();
    hosts.erase_machine(0);
    start_waiting_machine(&mut hosts, 0);
    // The bundle's map may be newer than the first one, which shows too that the cluster has started.
    copy_directory(&hosts.get_path("bundle", 0), &directory.get_bundle().path);
    wait_for_bootstrap_error(
        &hosts,
        &format!("machines 0 ({0}), 1 ({0}), 2 ({0}) have lost the volumes", hosts.address),
    );
    assert!(!(0..3).any(|index| has_started_nodes(&hosts, index)));
}
