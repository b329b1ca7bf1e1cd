//! A cluster whose hosts have names, with a silent first name server.

use std::net::TcpListener;
use std::process::{Child, Stdio};

use folkring_deployment::directory::ClusterDirectory;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::preload::build_library;
use crate::support::*;

struct Supervisor(Child);

impl Drop for Supervisor {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn nodes_clients_and_commands_connect_although_each_lookup_takes_5_s() {
    let temporary = tempfile::tempdir().unwrap();
    let library = build_library("slow_lookup", &[], temporary.path());
    let directory = ClusterDirectory::new(temporary.path().join("cluster"));
    let is_free =
        |&first: &u16| (first..first + 300).all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok());
    let mut base_ports = std::iter::repeat_with(|| rand::random_range(2_000..9_000));
    let base_port = base_ports.find(is_free).unwrap();
    let hosts =
        [0, 1, 2].map(|index| format!("localhost:{}/rack-{index}", base_port + index * 100)).join(" ");
    let settings = SETTINGS.join(" --set ");
    run_command(&directory, &format!("cluster init --loopback-tls {hosts} --shards 2 --set {settings}"))
        .unwrap();
    let _supervisors = [0, 1, 2].map(|index| {
        let build_machine_command = || {
            let mut command = build_command(&format!("machine --machine-id {index} --bundle"));
            command.arg(directory.get_bundle().path).arg("--data-directory");
            command.arg(temporary.path().join(format!("data-{index}"))).stdout(Stdio::null());
            command
        };
        assert!(build_machine_command().arg("--initialize").status().unwrap().success());
        Supervisor(build_machine_command().env("LD_PRELOAD", &library).spawn().unwrap())
    });
    wait_until_healthy(&directory);

    let commands =
        [("cluster status", "state", "healthy"), ("offer cancel-all --member-id 1", "outcome", "COMMITTED")];
    let processes = commands.map(|(arguments, field, expected)| {
        let mut command = build_command(&format!("{arguments} --json --directory"));
        command.arg(directory.path()).env("LD_PRELOAD", &library).stdout(Stdio::piped());
        (command.spawn().unwrap(), field, expected)
    });
    for (process, field, expected) in processes {
        let output = process.wait_with_output().unwrap();
        let result: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
        assert_eq!(result[field], expected, "{result}");
    }
}
