//! The halt, suspensions and quotas, through the command line and HTTP.

use folkring_host::token::Role;
use serde_json::{Value, json};

use crate::api::{Api, create_post, create_proposal, parse_u64, wait_until};
use crate::backup::{Archiver, destroy_cluster, wait_until_archived};
use crate::support::*;

/// Repeats a write until the cluster has decided it.
pub fn post_until_decided(api: &Api, path: &str, body: &Value) -> Value {
    let mut result = Value::Null;
    wait_until(|| {
        result = api.post(path, body).body;
        !["UNAVAILABLE", "TIMEOUT", "OVERLOADED"].map(Value::from).contains(&result["reason"])
    });
    result
}

pub fn get_post_reason(api: &Api, member_id: u64) -> Value {
    post_until_decided(api, "/v1/offers", &create_post(json!({ "member_id": member_id })))["reason"].take()
}

pub fn count_open_offers(api: &Api, member_id: u64) -> usize {
    let page = api.get(&format!("/v1/members/{member_id}/offers")).expect_success();
    page["offers"].as_array().unwrap().len()
}

#[test]
fn halt_and_suspension_refuse_writes_on_every_gateway_and_show_in_status() {
    let cluster = start_cluster();
    let (directory, apis) = (cluster.directory(), [0, 1, 2].map(|index| Api::for_gateway(&cluster, index)));
    let (offers, post) = (apis[0].post_ring(3, json!({})), create_post(json!({})));
    let post_result = post_until_decided(&apis[0], "/v1/offers", &post);
    let trader = apis[0].with_token(&cluster.create_token(Role::Trader, "shop", None).unwrap());
    trader.post("/v1/market/halt", "").expect_error(403, "PERMISSION_DENIED", "administer");
    trader.get("/v1/controls").expect_error(403, "PERMISSION_DENIED", "monitor");

    run_command(directory, "market halt").unwrap();
    let proposal = create_proposal(&offers, 1);
    for api in &apis {
        assert_eq!(get_post_reason(api, 1), "MARKET_HALTED");
        assert_eq!(post_until_decided(api, "/v1/proposals", &proposal)["reason"], "MARKET_HALTED");
        assert_eq!(post_until_decided(api, "/v1/offers", &post), post_result);
        wait_until(|| api.get("/healthz").status == 200);
    }
    let cancel = format!(
        "offer cancel {} --member-id {}",
        parse_u64(&post_result["offer"]["offer_id"]),
        post["member_id"]
    );
    run_command(directory, &cancel).unwrap();
    assert_eq!(run_command(directory, "cluster status").unwrap()["controls"]["market_halted"], true);
    wait_until(|| {
        apis[1]
            .get("/metrics")
            .body
            .as_str()
            .is_some_and(|text| text.contains("\nfolkring_market_halted 1\n"))
    });
    post_until_decided(&apis[2], "/v1/market/resume", &json!({ "request_id": "first" }));
    assert_eq!(post_until_decided(&apis[0], "/v1/proposals", &proposal)["outcome"], "COMMITTED");

    // More offers than one transaction closes, while further posts are in flight.
    (0..300).for_each(|_| assert_eq!(get_post_reason(&apis[0], 7), "REASON_UNSPECIFIED"));
    std::thread::scope(|scope| {
        for api in &apis {
            scope.spawn(|| while get_post_reason(api, 7) != "MEMBER_SUSPENDED" {});
        }
        run_command(directory, "member suspend 7 8").unwrap();
        assert_eq!(count_open_offers(&apis[1], 7), 0);
    });
    assert_eq!(count_open_offers(&apis[2], 7), 0);
    assert_eq!(
        apis[0].get("/v1/cluster").expect_success()["controls"]["suspended_member_ids"],
        json!(["7", "8"])
    );
    post_until_decided(&apis[0], "/v1/members/7/resume", &json!({}));
    assert_eq!([7, 8].map(|id| get_post_reason(&apis[1], id)), ["REASON_UNSPECIFIED", "MEMBER_SUSPENDED"]);

    run_command(directory, "market halt").unwrap();
    post_until_decided(&apis[1], "/v1/market/resume", &json!({ "request_id": "first" }));
    assert_eq!(
        get_post_reason(&apis[0], 1),
        "MARKET_HALTED",
        "a delayed copy of a resume has ended the halt"
    );
}

#[test]
fn quotas_refuse_the_excess_with_retry_after_and_count_it() {
    let cluster = start_cluster();
    let (directory, admin) = (cluster.directory(), Api::for_gateway(&cluster, 0));
    let trader = admin.with_token(&cluster.create_token(Role::Trader, "shop", None).unwrap());
    for (body, message_part) in [
        (json!({}), "expected writes_per_s"),
        (json!({ "writes_per_s": 1 }), "needs a subject"),
        (json!({ "subject": "shop", "open_offers_per_member": 1 }), "every member"),
        (json!({ "subject": "shop", "writes_per_s": 1, "clear_writes_per_s": true }), "excludes"),
    ] {
        admin.post("/v1/quotas", body).expect_error(400, "INVALID_ARGUMENT", message_part);
    }

    run_command(directory, "quota set --open-offers-per-member 5").unwrap();
    std::thread::scope(|scope| {
        for api in (0..12).map(|index| Api::for_gateway(&cluster, index)) {
            scope.spawn(move || while get_post_reason(&api, 7) != "QUOTA_EXCEEDED" {});
        }
    });
    assert_eq!(count_open_offers(&admin, 7), 5);
    run_command(directory, "quota clear --open-offers-per-member").unwrap();
    assert_eq!(get_post_reason(&trader, 7), "REASON_UNSPECIFIED");

    run_command(directory, "quota set --subject shop --writes-per-s 1").unwrap();
    wait_until(|| {
        let response = trader.build_post("/v1/offers").send(create_post(json!({})).to_string()).unwrap();
        let retry_after =
            response.headers().get("retry-after").map(|value| value.to_str().unwrap().parse::<u32>());
        response.status() == 429 && retry_after.is_some_and(|seconds| seconds.unwrap() >= 1)
    });
    run_command(directory, "quota set --subject shop --writes-per-s 0").unwrap();
    assert_eq!(
        [&trader, &admin].map(|api| get_post_reason(api, 9)),
        ["QUOTA_EXCEEDED", "REASON_UNSPECIFIED"]
    );
    let cancel_all = post_until_decided(&trader, "/v1/members/7/cancel-all", &json!({ "request_id": "a" }));
    assert_eq!(cancel_all["outcome"], "COMMITTED");
    wait_until(|| {
        let shop = run_command(directory, "traders").unwrap_or_default()["traders"][1].take();
        shop["subject"] == "shop"
            && shop["operation_counts"]["cancel_all"] == "1"
            && parse_u64(&shop["reason_counts"]["QUOTA_EXCEEDED"]) >= 2
    });
}

#[test]
fn controls_survive_a_restart_and_are_restored_as_of_the_revision() {
    let (cluster, temporary) = (start_cluster(), tempfile::tempdir().unwrap());
    let [log_archive, snapshot_archive] =
        ["a", "b"].map(|name| format!("{}/{name}", temporary.path().display()));
    let (directory, api) = (cluster.directory(), Api::for_gateway(&cluster, 0));
    let archiver = Archiver::start(&cluster, &log_archive);
    wait_until_archived(&cluster, &log_archive);
    let earlier_revision = parse_u64(&api.post_offer(json!({}))["version"]);
    api.post_offer(json!({}));
    for command in [
        "member suspend 7",
        "quota set --subject shop --writes-per-s 3 --open-offers-per-member 9",
        "market halt",
    ] {
        run_command(directory, command).unwrap();
    }
    let expected = run_command(directory, "market status").unwrap();
    assert_eq!(expected["writes_per_s"], json!({ "shop": 3 }));
    post_until_decided(&api, "/v1/members/8/cancel-all", &json!({ "request_id": "after the halt" }));
    wait_until_archived(&cluster, &log_archive);
    drop(archiver);
    for command in ["cluster stop", "cluster start", &format!("backup {snapshot_archive}")] {
        run_command(directory, command).unwrap();
    }
    assert_eq!(run_command(directory, "market status").unwrap(), expected);

    for (source, expected_reason) in [
        (snapshot_archive, "MARKET_HALTED"),
        (format!("{log_archive} --revision {earlier_revision}"), "REASON_UNSPECIFIED"),
        (log_archive, "MARKET_HALTED"),
    ] {
        destroy_cluster(&cluster);
        run_command(directory, &format!("restore {source} --shards 2")).unwrap();
        run_command(directory, "cluster start").unwrap();
        assert_eq!(get_post_reason(&Api::for_gateway(&cluster, 0), 7), expected_reason, "{source}");
        let is_halted = expected_reason == "MARKET_HALTED";
        assert_eq!(run_command(directory, "market status").unwrap() == expected, is_halted, "{source}");
    }
}

/// No archiver runs during the changes, so it can learn their revisions only from the log.
#[test]
fn restore_has_the_controls_of_each_revision_inside_one_interval_of_the_backup() {
    let (cluster, archive) = (start_cluster(), tempfile::tempdir().unwrap());
    let (directory, api) = (cluster.directory(), Api::for_gateway(&cluster, 0));
    let location = archive.path().to_str().unwrap();
    let run_and_post = |command, member_id: u64| {
        run_command(directory, command).unwrap();
        let revision = parse_u64(&api.post_offer(json!({ "member_id": member_id }))["version"]);
        (format!("--revision={revision}"), run_command(directory, "market status").unwrap())
    };
    run_and_post("member suspend 7", 1);
    run_command(directory, &format!("backup {location}")).unwrap();
    let mut cases = vec![run_and_post("member resume 7", 7), run_and_post("member suspend 8", 1)];
    // The final controls equal those of the snapshot, and no transaction follows them.
    for command in ["member suspend 7", "member resume 8"] {
        run_command(directory, command).unwrap();
    }
    cases.push(("--shards=2".to_owned(), run_command(directory, "market status").unwrap()));
    let archiver = Archiver::start(&cluster, location);
    wait_until_archived(&cluster, location);
    drop(archiver);

    for (option, expected) in cases {
        destroy_cluster(&cluster);
        run_command(directory, &format!("restore {location} {option}")).unwrap();
        run_command(directory, "cluster start").unwrap();
        assert_eq!(run_command(directory, "market status").unwrap(), expected, "{option}");
    }
}
