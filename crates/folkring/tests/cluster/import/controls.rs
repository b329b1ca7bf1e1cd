//! Imports of a catalogue in which a control refuses one member's rows.

use super::*;
use crate::support::build_command;

/// Returns the report of a sync that exits with status 1.
fn sync_with_refusals(cluster: &LocalCluster, rows: &str) -> Value {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, format!("{HEADER}\n{rows}")).unwrap();
    let mut command = build_command("import --sync --json --directory");
    let output = command.arg(cluster.directory().path()).arg(file.path()).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

fn list_open_keys(api: &Api) -> Vec<Value> {
    list_open_offers(api).iter().map(|offer| offer["offer_key"].clone()).collect()
}

#[test]
fn sync_skips_a_suspended_member_and_completes_the_others() {
    let cluster = start_cluster();
    let api = Api::for_gateway(&cluster, 0);
    import_rows(&cluster, "kept,2,1,5,2,1,1\nomitted,2,1,5,2,1,1\nremoved,1,1,5,2,1,1\n", "").unwrap();
    run_command(cluster.directory(), "member suspend 2").unwrap();

    // The omitted offer has changed, so the import asks whether a release without keys has posted the row "new".
    let rows = "kept,2,1,5,2,1,1\nnew,2,1,5,2,1,1\nadded,1,1,5,2,1,1\n";
    assert_eq!(import_rows(&cluster, rows, "--sync --dry-run").unwrap()["cancelled_count"], 1);
    let report = sync_with_refusals(&cluster, rows);
    let counts = ["offer_count", "added_count", "cancelled_count", "refused_count"].map(|name| &report[name]);
    assert_eq!(counts, [1, 1, 1, 2], "{report}");
    for (index, offer_ref) in ["kept", "new"].into_iter().enumerate() {
        let refused = &report["refused_offers"][index];
        assert_eq!([&refused["offer_ref"], &refused["reason"]], [offer_ref, "MEMBER_SUSPENDED"]);
    }
    assert_eq!(list_open_keys(&api), ["added"]);

    run_command(cluster.directory(), "member resume 2").unwrap();
    let report = import_rows(&cluster, rows, "--sync").unwrap();
    assert_eq!(["added_count", "closed_count", "refused_count"].map(|name| &report[name]), [1, 1, 0]);
}

#[test]
fn sync_continues_after_a_members_quota_but_not_after_a_pause() {
    let cluster = start_cluster();
    run_command(cluster.directory(), "quota set --open-offers-per-member 1").unwrap();
    let rows = "a,2,1,5,2,1,1\nb,2,1,5,2,1,1\nc,1,1,5,2,1,1\n";
    let report = sync_with_refusals(&cluster, rows);
    assert_eq!(["added_count", "refused_count"].map(|name| &report[name]), [2, 1], "{report}");
    assert_eq!(report["refused_offers"][0]["reason"], "QUOTA_EXCEEDED");
    assert_eq!(list_open_keys(&Api::for_gateway(&cluster, 0)), ["c"]);

    run_command(cluster.directory(), "quota set --subject admin --writes-per-s 0").unwrap();
    let message = import_rows(&cluster, rows, "--sync").unwrap_err();
    assert!(message.contains("incomplete") && message.contains("writes_per_s 0"), "{message}");
}
