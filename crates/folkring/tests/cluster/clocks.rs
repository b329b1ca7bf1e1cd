//! A client, a gateway or a backed-up cluster whose clock is wrong. The simulator's scenarios cover the clocks of the other roles.

use std::time::{Duration, SystemTime};

use folkring_deployment::local::{Fault, LocalCluster};
use folkring_host::token::Role;
use serde_json::{Value, json};

use crate::api::{Api, create_post, parse_u64, wait_until};
use crate::backup::{Archiver, archive_loops, destroy_cluster, run_restore, wait_until_archived};
use crate::preload::OffsetClock;
use crate::support::*;

const OFFSET_S: i64 = -25 * 60 * 60;

#[test]
fn gateway_whose_clock_is_a_day_slow_refuses_an_expired_token() {
    let (cluster, clock) = (start_cluster(), OffsetClock::new(OFFSET_S));
    cluster.inject_fault(&[0], Fault::Kill).unwrap();
    clock.start_machines(&cluster);
    wait_for_status(cluster.directory(), |status| status.summary.contains("wrong clocks"));

    let api = Api::for_gateway(&cluster, 0);
    let token = cluster.directory().create_token(Role::Trader, "trader", None, Duration::ZERO).unwrap().token;
    wait_until(|| api.with_token(&token).get("/v1/identity").status == 401);
    api.get("/v1/identity").expect_success();
}

#[test]
fn clients_avoid_a_gateway_whose_fast_clock_has_passed_the_expiry_of_their_token() {
    let (cluster, clock) = (start_cluster(), OffsetClock::new(0));
    cluster.inject_fault(&[0], Fault::Kill).unwrap();
    clock.start_machines(&cluster);
    let (directory, lifetime) = (cluster.directory(), Duration::from_secs(3_600));
    let token = directory.create_token(Role::Admin, "admin", None, lifetime).unwrap().token;
    let token_file = directory.path().join("hour.token");
    std::fs::write(&token_file, &token).unwrap();
    Api::for_gateway(&cluster, 1).post_offer(json!({}));
    clock.set_offset(-OFFSET_S);

    let api = Api::for_gateway(&cluster, 0).with_token(&token);
    api.get("/v1/identity").expect_error(503, "UNAVAILABLE", "by this gateway's clock");
    let endpoint = Api::for_gateway(&cluster, 1).endpoint;
    let export = format!("export {}", directory.path().join("offers.csv").display());
    for arguments in [&export, "offer cancel-all --member-id 1"].repeat(4) {
        let mut command = build_command(&format!("{arguments} --endpoint {endpoint} --token-file"));
        let output = command.arg(&token_file).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

#[test]
fn client_whose_clock_is_a_day_slow_takes_the_time_of_its_ids_from_the_gateway() {
    let (cluster, clock) = (start_cluster(), OffsetClock::new(OFFSET_S));
    let time_ms = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64 + OFFSET_S) * 1_000;
    let request_id = format!("{:08x}-{:04x}-7000-8000-000000000000", time_ms >> 16, time_ms as u16);
    let post = create_post(json!({ "request_id": request_id }));
    let result = Api::for_gateway(&cluster, 0).post("/v1/offers", &post).body;
    assert_eq!(result["reason"], "ID_EXPIRED", "{result}");
    assert!(result["message"].as_str().unwrap().contains("clock"), "{result}");

    for (arguments, expected) in
        [("offer cancel-all --member-id 1", "COMMITTED"), ("propose 4097:1:1 4098:1:1 4099:1:1", "REJECTED")]
    {
        let mut command = build_command(arguments);
        command
            .args(["--json", "--directory"])
            .arg(cluster.directory().path())
            .env("LD_PRELOAD", &clock.library);
        let output = command.output().unwrap();
        let result: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
        assert_eq!(result["outcome"], expected, "{result}");
    }
}

/// Returns when the log time has been set back.
fn restart_with_slow_clocks(cluster: &LocalCluster, clock: &OffsetClock) {
    cluster.stop().unwrap();
    clock.start_machines(cluster);
    // An `expires_at` between the clocks and the log time makes the leader set the log time back at once.
    let expiry_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64 + OFFSET_S / 2;
    let terms = json!({ "expires_at": folkring_csv::format_time(expiry_s as u64 * 1_000) });
    let api = Api::for_gateway(cluster, 0);
    wait_until(|| {
        api.post("/v1/offers", create_post(terms.clone()));
        let receipt = api.clear_loop(&api.post_ring(3, json!({})), 40);
        receipt["committed_at"].as_str().unwrap() < terms["expires_at"].as_str().unwrap()
    });
}

#[test]
fn restore_keeps_the_fills_that_committed_while_the_clocks_were_behind() {
    // The fill horizon advances in steps of 10 s.
    let (cluster, temporary) =
        (start_custom_cluster(3, &["fill_retention_ms=640000"]), tempfile::tempdir().unwrap());
    let location = format!("{}/archive", temporary.path().display());
    Api::for_gateway(&cluster, 0).post_offer(json!({}));
    run_command(cluster.directory(), &format!("backup {location}")).unwrap();
    let clock = OffsetClock::new(OFFSET_S);
    restart_with_slow_clocks(&cluster, &clock);
    cluster.stop().unwrap();
    run_command(cluster.directory(), "cluster start").unwrap();
    std::thread::sleep(Duration::from_secs(13));
    Api::for_gateway(&cluster, 0).post_offer(json!({}));
    let count_fills = || {
        let output = temporary.path().join("fills.csv");
        run_command(cluster.directory(), &format!("export {} --fills", output.display())).unwrap();
        std::fs::read_to_string(output).unwrap().lines().count() - 1
    };
    let expected_count = count_fills();
    assert!(expected_count >= 3);
    let archiver = Archiver::start(&cluster, &location);
    wait_until_archived(&cluster, &location);
    drop(archiver);

    destroy_cluster(&cluster);
    run_command(cluster.directory(), &format!("restore {location} --shards 2")).unwrap();
    run_command(cluster.directory(), "cluster start").unwrap();
    assert_eq!(count_fills(), expected_count);
}

#[test]
fn restore_with_earlier_clocks_lists_every_fill_but_those_that_had_expired() {
    let settings = ["fill_retention_ms=2000", "revision_retention_ms=4000", "max_pin_ms=4000"];
    let (cluster, temporary) = (start_custom_cluster(3, &settings), tempfile::tempdir().unwrap());
    let list_fill_revisions = |path: &str| {
        let page = Api::for_gateway(&cluster, 0).get(path).expect_success();
        Vec::from_iter(page["fills"].as_array().unwrap().iter().map(|fill| parse_u64(&fill["revision"])))
    };
    // The offers stay open, so only its time hides a loop.
    let clear_loop = || {
        let api = Api::for_gateway(&cluster, 0);
        let ring = api.post_ring(3, json!({}));
        let revision = parse_u64(&api.clear_loop(&ring, 40)["revision"]);
        (revision, format!("/v1/members/{}/fills", parse_u64(&ring[0]["member_id"])))
    };
    let (expired_revision, member_path) = clear_loop();
    wait_until(|| list_fill_revisions(&member_path).is_empty());
    run_command(cluster.directory(), "cluster settings --set fill_retention_ms=0").unwrap();
    run_command(cluster.directory(), "cluster restart").unwrap();
    let restored_revision = clear_loop().0;
    let location = format!("{}/archive", temporary.path().display());
    run_command(cluster.directory(), &format!("backup {location}")).unwrap();

    destroy_cluster(&cluster);
    run_command(cluster.directory(), &format!("restore {location} --shards 2")).unwrap();
    let clock = OffsetClock::new(OFFSET_S);
    clock.start_machines(&cluster);
    let new_revision = clear_loop().0;
    assert_eq!(list_fill_revisions("/v1/fills"), [[restored_revision; 3], [new_revision; 3]].concat());
    assert!(!list_fill_revisions(&member_path).contains(&expired_revision));
}

#[test]
fn restore_refuses_a_time_that_recurs_after_a_rewind_before_the_first_snapshot() {
    let (cluster, temporary) = (start_cluster(), tempfile::tempdir().unwrap());
    Api::for_gateway(&cluster, 0).post_offer(json!({}));
    let clock = OffsetClock::new(OFFSET_S);
    restart_with_slow_clocks(&cluster, &clock);

    let location = format!("{}/archive", temporary.path().display());
    let receipt = &archive_loops(&cluster, &location)[1];
    let time = receipt["committed_at"].as_str().unwrap();
    // The state at this receipt has the first offer, which committed a day after `time`.
    let message = run_restore(&format!("{location} --time {time}")).unwrap_err();
    let expected_option = format!("--revision {},", parse_u64(&receipt["revision"]));
    assert!(message.contains("ambiguous") && message.contains(&expected_option), "{message}");
}
