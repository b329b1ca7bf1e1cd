//! The generator offers the load that a workload describes. These runs use virtual time.

use folkring_bench::report::Rates;
use folkring_bench::{RunOptions, Workload, run_reference};

const HEADLINE: &str = include_str!("../../../benchmarks/workloads/folkring.toml");

fn parse_headline(overrides: &[&str]) -> anyhow::Result<Workload> {
    Workload::parse(HEADLINE, &overrides.iter().map(|text| text.to_string()).collect::<Vec<_>>())
}

/// Runs 10 s at a tenth of the headline rates on a book of 60,000 offers.
fn measure_rates(overrides: &[&str]) -> Rates {
    let workload =
        parse_headline(&[&["book.offer_count=600_000", "book.goods_count=100"], overrides].concat()).unwrap();
    let options =
        RunOptions { scale: 0.1, warmup_s: Some(0.0), duration_s: Some(10.0), ..RunOptions::default() };
    run_reference(&workload, &options).unwrap()
}

#[track_caller]
fn assert_near(actual: f64, expected: f64) {
    assert!((actual / expected - 1.0).abs() < 0.06, "{actual} is not within 6% of {expected}");
}

#[test]
fn offers_the_configured_rates_and_shares_without_warmup() {
    let rates = measure_rates(&[]);
    assert_near(rates.proposals_per_s, 6000.0);
    assert_near(rates.trader_operations_per_s, 2500.0);
    assert_near(rates.hot_proposal_share, 0.6);
    // Reads before the run find no recent post. The mean snapshot age is 1.24 s of the 10 s.
    assert_near(rates.recent_proposal_share, 0.8 * (1.0 - 0.124));
    assert_eq!(rates.unbuilt_proposals_per_s, 0.0);
    assert!((0.08..0.2).contains(&(rates.cleared_per_s / rates.proposals_per_s)), "{rates:?}");
}

#[test]
fn burst_of_one_class_multiplies_only_its_share() {
    let burst =
        ["start_s=2", "period_s=5", "trader_multiplier=2", "proposal_multiplier=6", "fleet_class=batch"];
    let overrides = burst.map(|assignment| format!("bursts.0.{assignment}"));
    let rates = measure_rates(&overrides.each_ref().map(String::as_str));
    assert_near(rates.proposals_per_s, 6000.0 * (1.0 + 0.2 * 0.5 * 5.0));
    assert_near(rates.trader_operations_per_s, 2500.0 * 1.2);
}

#[test]
fn fresh_uncontended_proposals_all_clear() {
    let rates = measure_rates(&[
        "proposals.proposals_per_s=5000",
        "herding.proposal_share=0",
        "hot_set.zipf_exponent=0",
        "proposals.invalid_share=0",
        "fleet_classes=[{name='only', fleet_count=1, proposal_share=1, snapshot_age_ms=[[0, 0]], batch_size=1}]",
    ]);
    assert!(rates.cleared_per_s > 0.995 * rates.proposals_per_s, "{rates:?}");
}

#[test]
fn invalid_proposals_never_clear() {
    let rates = measure_rates(&["proposals.invalid_share=1", "retries.changed_payload_share=0"]);
    assert_near(rates.proposals_per_s, 6000.0);
    assert_eq!(rates.cleared_per_s, 0.0);
}

#[test]
fn seed_determines_the_run() {
    let [first, repeated, other] =
        ["seed=1", "seed=1", "seed=2"].map(|seed| format!("{:?}", measure_rates(&[seed])));
    assert_eq!(first, repeated);
    assert_ne!(first, other);
}

#[test]
fn every_hot_selection_keeps_the_hot_share() {
    for selection in ["top_goods", "top_owners", "newest"] {
        let rates = measure_rates(&[&format!("hot_set.selection={selection}"), "hot_set.drift_interval_s=2"]);
        assert_near(rates.hot_proposal_share, 0.6);
    }
}

#[test]
fn dominant_owners_do_not_reduce_the_load() {
    assert_eq!(measure_rates(&["book.owner_zipf_exponent=1.5"]).unbuilt_proposals_per_s, 0.0);
}

#[test]
fn shipped_workloads_are_valid() {
    for name in [
        "folkring",
        "hot-herd",
        "mostly-clearing",
        "faults",
        "fault-matrix",
        "rolling-restart",
        "wide-faults",
        "slow-machines",
        "gray-faults",
        "overload",
    ] {
        let path = format!("{}/../../benchmarks/workloads/{name}.toml", env!("CARGO_MANIFEST_DIR"));
        assert_eq!(Workload::load(path.as_ref(), &[]).unwrap().name, name);
    }
}

#[test]
fn invalid_workload_error_names_the_key() {
    for (assignment, expected) in [
        ("book.offer_total=5", "offer_total"),
        ("pass.max_latency=5", "max_latency"),
        ("herding.proposal_share=1.5", "herding.proposal_share = 1.5"),
        ("hot_set.zipf_exponent=nan", "hot_set.zipf_exponent = NaN"),
        ("book.quantity_lots=[]", "book.quantity_lots"),
        ("bursts.0.fleet_class=absent", "\"absent\""),
        ("bursts.7.start_s=1", "index below 1"),
        ("retries.duplicate_delay_ms=[[1, 3_600_001]]", "between 0 and 3600000"),
        ("schema_version=2", "schema_version = 2"),
    ] {
        let message = format!("{:#}", parse_headline(&[assignment]).unwrap_err());
        assert!(message.contains(expected), "{assignment}: {message}");
    }
}
