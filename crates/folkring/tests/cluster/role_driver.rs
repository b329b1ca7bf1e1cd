//! The role driver, with real target processes on loopback addresses.

use std::ops::ControlFlow;
use std::process::{Child, Stdio};

use folkring_deployment::directory::ClusterDirectory;
use folkring_role_driver::{RunOptions, StepReport, create_cluster_directory, run_steps};

use crate::api::TIMEOUT;
use crate::support::*;

const MACHINE_COUNT: u16 = 54;

struct Supervisor(Child);

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

/// Returns the first step that satisfies `is_complete`. One step is not enough, because a proxy avoids a slow replica
/// and the leadership changes when the test host stalls.
///
/// Loopback addresses from `first_host_index` on keep the ports apart from those of concurrent tests.
fn drive_roles(
    first_host_index: usize,
    role_names: &[&str],
    stripe_count: usize,
    is_complete: impl Fn(&StepReport) -> bool,
) -> StepReport {
    let [.., high, low] = std::process::id().to_be_bytes();
    let format_host = |index| format!("127.{}.{low}.{}", high & !1 | 2, first_host_index + index);
    let temporary = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(temporary.path());
    let targets: Vec<_> =
        (1..).zip(role_names).map(|(index, name)| format!("{name}={}", format_host(index))).collect();
    // All machines share the test host's cores.
    let settings = [SETTINGS, ["batch_interval_us=10000", "election_timeout_ms=2000"]];
    let settings = Vec::from_iter(settings.into_iter().flatten().map(String::from));
    create_cluster_directory(
        &directory,
        &format_host(0),
        &targets,
        MACHINE_COUNT + 3 * stripe_count as u16,
        1,
        stripe_count,
        &settings,
    )
    .unwrap();
    let start_target = |index| {
        let arguments = format!("machine --host {}", format_host(index));
        run_command(&directory, &format!("{arguments} --initialize")).unwrap();
        let mut command = build_command(&arguments);
        Supervisor(command.arg("--directory").arg(directory.path()).stdout(Stdio::null()).spawn().unwrap())
    };
    let supervisors: Vec<_> = (1..=targets.len()).map(start_target).collect();
    let mut last_step = None;
    let options =
        RunOptions { scales: vec![0.005; TIMEOUT.as_secs() as usize / 3], warmup_s: 0, duration_s: 3 };
    let handle_report = |step| match is_complete(last_step.insert(step)) {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    };
    run_steps(&directory, &options, handle_report).unwrap();
    drop(supervisors);
    assert_no_panic(directory.path());
    // A storage target detects a transaction that does not follow from its offers.
    for path in list_files(directory.path()).iter().filter(|path| path.parent().unwrap().ends_with("logs")) {
        assert!(!std::fs::read_to_string(path).unwrap().contains("quarantined"), "{}", path.display());
    }
    last_step.inspect(|step| assert!(is_complete(step), "{step}")).unwrap()
}

#[test]
fn every_kind_of_target_does_its_share_of_the_work() {
    let step = drive_roles(1, &["follower", "storage", "proxy", "zone-relay", "write-gateway"], 0, |step| {
        // After a stall the follower can take over, and the storage's reports then go to it instead of the driver.
        let is_follower_leading =
            step.targets.iter().flat_map(|target| &target.usage).any(|usage| usage.is_leader);
        step.targets.iter().all(|target| {
            let name = target.role_name.as_str();
            assert!(target.validation_parts.count_per_s == 0.0 || name == "storage", "{step}");
            target.usage.as_ref().is_some_and(|usage| usage.transactions_per_s > 0.0)
                && (target.validation_parts.count_per_s > 0.0 || name != "storage")
                && (target.requests.count_per_s > 0.0 || ["storage", "zone-relay"].contains(&name))
                && (target.log_lag.count_per_s > 0.0
                    || ["follower", "proxy"].contains(&name)
                    || (name == "storage" && is_follower_leading))
        })
    });
    assert_eq!(step.targets.len(), 5);
    for target in &step.targets {
        let usage = target.usage.as_ref().unwrap();
        assert!(usage.resident_bytes > 0, "{step}");
        assert_eq!(usage.open_offer_count > 0, target.role_name == "storage", "{step}");
    }
}

#[test]
fn leader_target_wins_the_election() {
    drive_roles(11, &["leader"], 0, |step| {
        step.targets[0].usage.as_ref().is_some_and(|usage| usage.is_leader) && step.transactions_per_s > 0.0
    });
}

#[test]
fn leader_target_with_a_stripe_orders_bodies() {
    drive_roles(21, &["leader"], 1, |step| {
        step.targets[0].usage.as_ref().is_some_and(|usage| {
            usage.ordered_bodies_per_s > 0.0 && step.transactions_per_s > 0.5 * step.scale * 34_000.0
        })
    });
}

#[test]
fn unknown_role_error_lists_the_roles_of_the_layout() {
    let temporary = tempfile::tempdir().unwrap();
    let (directory, targets) = (ClusterDirectory::new(temporary.path()), ["relay=127.0.0.2".to_owned()]);
    let error =
        create_cluster_directory(&directory, "127.0.0.1", &targets, MACHINE_COUNT, 1, 0, &[]).unwrap_err();
    assert!(error.to_string().contains("\"zone-relay\""), "{error}");
}
