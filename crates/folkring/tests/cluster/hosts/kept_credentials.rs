//! `restore --keep-credentials`, and the settings that a restore keeps.

use std::path::Path;

use folkring_client::{Client, ClientOptions};
use folkring_host::operator::Operator;
use folkring_wire::{MachineId, Role};

use super::*;

fn create_token(directory: &ClusterDirectory, subject: &str) -> Value {
    run_command(directory, &format!("token create --role solver --subject {subject}")).unwrap()
}

fn list_accepted_tokens<const N: usize>(directory: &ClusterDirectory, tokens: [&Value; N]) -> [bool; N] {
    let access = directory.read_admin_access().unwrap();
    wait_until(|| is_accepted(&access));
    tokens.map(|token| {
        is_accepted(&ClientAccess { token: token["token"].as_str().unwrap().into(), ..access.clone() })
    })
}

/// Leaves the directory unaware of the revocation.
fn revoke_through_api(directory: &ClusterDirectory, subject: &str) {
    let access = directory.read_admin_access().unwrap();
    Api::new(&access.endpoints[0], &access.token)
        .post("/v1/tokens/revoke", json!({ "subject": subject }))
        .expect_success();
}

fn copy_to_temporary_directory(directory: &ClusterDirectory) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    for name in ["bundle", "secrets"] {
        copy_directory(&directory.path().join(name), &copy.path().join(name));
    }
    copy
}

fn restore_hosts(archive: &Path, options: &str) -> Hosts {
    let hosts = Hosts::create_with_command(&format!("restore {} {options}", archive.display()));
    for (index, &machine_id) in hosts.directory.read_map().unwrap().machines.keys().enumerate() {
        let data_directory = hosts.directory.get_machine(machine_id).data_directory;
        std::fs::rename(data_directory, hosts.get_path("data", index)).unwrap();
    }
    hosts.start_all_machines()
}

#[test]
fn restore_keeps_the_settings_and_each_revocation_that_the_archive_the_directory_or_a_survivor_has() {
    let mut old =
        Hosts::start_with_command("cluster init --set id_retention_ms=7200000 --set max_pin_ms=60000");
    let (directory, archive) = (&old.directory.clone(), tempfile::tempdir().unwrap());
    let backup = format!("backup {}", archive.path().display());
    let [valid, archived, recorded, surviving] =
        ["valid", "archived", "recorded", "surviving"].map(|subject| create_token(directory, subject));
    let post = "offer post --member-id 1 --give-good 1 --quantity 1 --want 2:1:1";
    let revision = parse_u64(&run_command(directory, post).unwrap()["revision"]);
    let early_copy = copy_to_temporary_directory(directory);
    let mut follower = [RunningCommand::spawn(directory, &format!("{backup} --follow --interval-ms 100"))];
    wait_until(|| std::fs::read_to_string(&follower[0].output).unwrap().contains("Wrote a snapshot"));
    assert_commands_report_a_new_offer(directory, &mut follower);
    revoke_through_api(directory, "archived");
    assert_commands_report_a_new_offer(directory, &mut follower);
    drop(follower);
    run_command(directory, &format!("token revoke --token-id {}", recorded["token_id"].as_str().unwrap()))
        .unwrap();
    let late_copy = copy_to_temporary_directory(directory);
    let late = create_token(directory, "valid");
    revoke_through_api(directory, "surviving");
    let tokens = [&valid, &late, &archived, &recorded, &surviving];

    let restore = |copy: &Path| {
        restore_hosts(
            archive.path(),
            &format!("--revision {revision} --set max_pin_ms= --keep-credentials {}", copy.display()),
        )
    };
    (1..3).for_each(|index| old.stop_machine(index));
    // Asking the survivor updates the directory's map.
    let restored = restore(copy_to_temporary_directory(&ClusterDirectory::new(early_copy.path())).path());
    assert_eq!(list_accepted_tokens(&restored.directory, tokens), [true, true, false, false, false]);
    drop((restored, old));
    assert_eq!(
        list_accepted_tokens(&restore(early_copy.path()).directory, tokens),
        [true, true, false, true, true]
    );

    let restored = restore(late_copy.path());
    let directory = &restored.directory;
    assert_eq!(list_accepted_tokens(directory, tokens), [true, true, false, false, true]);
    let settings = run_command(directory, "cluster settings").unwrap();
    assert_eq!([&settings["id_retention_ms"], &settings["max_pin_ms"]], [7_200_000, 3_600_000]);
    revoke_through_api(directory, "valid");
    let [reissued, unrevoked] = ["valid", "archived"].map(|subject| create_token(directory, subject));
    assert_eq!(
        list_accepted_tokens(directory, [&valid, &late, &reissued, &unrevoked]),
        [false, false, true, true]
    );
}

#[test]
fn nodes_and_clients_of_the_restored_cluster_refuse_the_machines_of_the_old_one() {
    let (old, archive) = (Hosts::start(), tempfile::tempdir().unwrap());
    let post = "offer post --member-id 1 --give-good 1 --quantity 1 --want 2:1:1";
    let revision = parse_u64(&run_command(&old.directory, post).unwrap()["revision"]);
    run_command(&old.directory, &format!("backup {}", archive.path().display())).unwrap();
    let mut restored =
        restore_hosts(archive.path(), &format!("--keep-credentials {}", old.directory.path().display()));
    let directory = &restored.directory.clone();

    let map = directory.read_map().unwrap();
    let count_replies = |bundle: &ClusterDirectory, machine_id| {
        let operator = Operator::new(&directory.get_bundle(), map.clone()).unwrap().with_long_timeout();
        let operator =
            operator.with_credentials(bundle.get_bundle().read_credentials(MachineId(machine_id)).unwrap());
        operator.fetch_reports(map.list_nodes(Role::Sequencer)).unwrap().len()
    };
    assert_eq!(
        [count_replies(directory, map.get_first_machine_id().0), count_replies(&old.directory, 0)],
        [3, 0]
    );

    // This client has the old token, the old authority, and endpoints of both clusters.
    let ClientAccess { endpoints, token, ca_certificate_pem } = old.directory.read_admin_access().unwrap();
    let mut options = ClientOptions::new(directory.read_endpoints().unwrap(), token, ca_certificate_pem);
    options.endpoint_source = Some(std::sync::Arc::new(move || endpoints.clone()));
    options.retry.request_timeout_us = 3_000_000;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(Client::connect(options)).unwrap();
    let mut reason = v1::Reason::Unavailable;
    wait_until(|| {
        let error = runtime.block_on(client.follow_feed(Some(revision)).next_frame()).unwrap_err();
        reason = error.reason;
        !error.is_transient()
    });
    assert_eq!(reason, v1::Reason::RevisionExpired);
    (0..3).for_each(|index| restored.stop_machine(index));
    wait_until(|| runtime.block_on(client.get_revision()).unwrap_err().message.contains("Revoked"));
}

#[test]
fn restore_refuses_credentials_that_a_rotation_has_replaced() {
    let (cluster, archive) = (start_cluster(), tempfile::tempdir().unwrap());
    let (directory, backup) = (cluster.directory(), format!("backup {}", archive.path().display()));
    let outdated_copy = copy_to_temporary_directory(directory);
    run_command(directory, &backup).unwrap();
    for step in ["prepare", "activate", "finish"] {
        run_command(directory, &format!("cluster rotate-keys {step}")).unwrap();
    }
    let restore = |copy: &Path| {
        let target = tempfile::tempdir().unwrap();
        let arguments = format!("restore {} --keep-credentials {}", archive.path().display(), copy.display());
        run_command(&ClusterDirectory::new(target.path()), &arguments)
    };
    assert_eq!(restore(directory.path()).unwrap()["is_earlier_cluster_running"], true);
    run_command(directory, "cluster restart").unwrap();
    run_command(directory, &backup).unwrap();
    assert!(restore(outdated_copy.path()).unwrap_err().contains("older than the archive"));
    assert!(restore(&directory.get_bundle().path).unwrap_err().contains("secrets/token.key"));
    restore(directory.path()).unwrap();
}
