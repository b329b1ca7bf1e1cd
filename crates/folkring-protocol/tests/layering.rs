//! Roles know each other only through the messages of `folkring-wire`.

/// Each role's crate, followed by the crates that are parts of that role.
const ROLES: [&[&str]; 6] = [
    &["gateway"],
    &["proxy"],
    &["machine-log"],
    &["log-server"],
    &["sequencer", "consensus", "certifier", "controller", "recovery"],
    &["shard", "shard-state", "history"],
];
const COMMON_CRATES: [&str; 9] =
    ["book", "keys", "storage", "wire", "role", "flow", "stream", "topology", "cache"];

/// The names of the project's crates that `name` imports outside its tests.
fn list_dependencies(name: &str) -> Vec<String> {
    let path = format!("{}/../folkring-{name}/Cargo.toml", env!("CARGO_MANIFEST_DIR"));
    let manifest = std::fs::read_to_string(path).unwrap();
    let lines = manifest.lines().take_while(|&line| line != "[dev-dependencies]");
    lines.filter_map(|line| Some(line.strip_prefix("folkring-")?.split(['.', ' ']).next()?.into())).collect()
}

#[test]
fn no_role_or_common_crate_imports_another_role() {
    let role_crates = ROLES.concat();
    assert!(list_dependencies("protocol").contains(&"sequencer".to_owned()));
    for group in ROLES.into_iter().chain([&COMMON_CRATES[..]]) {
        for name in group {
            for dependency in list_dependencies(name) {
                let is_foreign = role_crates.contains(&&*dependency) && !group.contains(&&*dependency);
                assert!(!is_foreign, "folkring-{name} imports folkring-{dependency}");
            }
        }
    }
}
