//! `solve --maximize` and `bench-market` on a running cluster.

use folkring_deployment::local::LocalCluster;
use serde_json::json;

use crate::api::Api;
use crate::support::{assert_command_fails, run_command, start_cluster};

/// Posts an offer of member `good` that gives `quantity` of `good`. A want is a good and its `limit_give` per 1,000.
fn post_offer(cluster: &LocalCluster, good: u32, quantity: u64, wants: &[(u32, u64)]) {
    let wants = wants
        .iter()
        .map(|(good, limit_give)| json!({ "good": good, "limit_give": limit_give, "limit_receive": 1000 }));
    let terms =
        json!({ "member_id": good, "give_good": good, "quantity": quantity, "wants": Vec::from_iter(wants) });
    Api::for_gateway(cluster, 0).post_offer(terms);
}

#[test]
fn maximize_prefers_the_long_loop_and_reports_its_bound() {
    let cluster = start_cluster();
    // Offers 1 to 3 form the shortest loop, which excludes the loop of all five.
    for (good, wants) in [(1, &[2][..]), (2, &[3]), (3, &[1, 4]), (4, &[5]), (5, &[1])] {
        post_offer(&cluster, good, 1, &Vec::from_iter(wants.iter().map(|&good| (good, 1000))));
    }
    let fields = ["planned_result", "result", "upper_bound", "cleared_count", "is_complete"];
    assert_command_fails(cluster.directory(), "solve --maximize trades --until-idle", "cannot be used with");
    let plan = run_command(cluster.directory(), "solve --maximize trades --dry-run").unwrap();
    assert_eq!(json!(fields.map(|field| &plan[field])), json!([5.0, 0.0, 5.0, 0, false]));
    let report = run_command(cluster.directory(), "solve --maximize trades --duration-s 600").unwrap();
    assert_eq!(json!(fields.map(|field| &report[field])), json!([5.0, 5.0, 5.0, 1, true]));

    // The example of the manual.
    for (good, quantity, want) in [(11, 1210, (13, 1331)), (12, 5000, (11, 1000)), (13, 5000, (12, 1000))] {
        post_offer(&cluster, good, quantity, &[want]);
    }
    let report = run_command(cluster.directory(), "solve --maximize surplus").unwrap();
    let excess_quantities = [("11", 110.0), ("12", 100.0), ("13", 1000.0 - 1210.0 / 1.331)];
    let expected: f64 = excess_quantities
        .iter()
        .map(|(good, quantity)| report["values"][good].as_f64().unwrap() * quantity)
        .sum();
    let [result, upper_bound] = ["result", "upper_bound"].map(|field| report[field].as_f64().unwrap());
    assert!((result / expected - 1.0).abs() < 1e-6 && result <= upper_bound, "{report}");
    assert_command_fails(cluster.directory(), "solve --dry-run", "--maximize");
}

#[test]
fn maximize_counts_the_offers_of_refused_loops_as_open() {
    let cluster = start_cluster();
    for (good, quantity, want) in [(1, 1, 2), (2, 1, 3), (3, 2, 1), (4, 1, 5)] {
        post_offer(&cluster, good, quantity, &[(want, 1000)]);
    }
    let get_counts = || {
        let report = run_command(cluster.directory(), "solve --maximize trades --duration-s 600").unwrap();
        json!(["proposal_count", "cleared_count", "open_offer_count"].map(|field| &report[field]))
    };
    run_command(cluster.directory(), "market halt").unwrap();
    assert_eq!(get_counts(), json!([1, 0, 4]));
    run_command(cluster.directory(), "market resume").unwrap();
    assert_eq!(get_counts(), json!([1, 1, 2]));
}

#[test]
fn market_benchmark_reports_what_its_solvers_clear() {
    let cluster = start_cluster();
    let options = "--offer-count 500 --good-count 100 --changes-per-s 200 --margin -0.03 --duration-s 1 --planted-per-s 12";
    let report = run_command(cluster.directory(), &format!("bench-market {options}")).unwrap();
    let get_count = |name: &str| ["rare_goods", "new_goods"].map(|kind| report[kind][name].as_u64().unwrap());
    let [cleared, displaced, missed] = ["cleared_count", "displaced_count", "missed_count"].map(get_count);
    assert_eq!(
        [0, 1].map(|kind| cleared[kind] + displaced[kind] + missed[kind]),
        get_count("planted_count"),
        "{report}"
    );
    assert!(cleared[1] > 0 && report["loop_count"].as_u64() >= Some(cleared[1]), "{report}");
    assert!(report["wasted_share"].is_f64() && !report["fleets"][0].is_null(), "{report}");
}
