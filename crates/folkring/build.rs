//! Sets `FOLKRING_RELEASE` to the package version and the commit, such as `0.3.0+1a2b3c4d`. A copy of the sources that is
//! neither a checkout nor from `git archive` gets only the version.

use std::path::Path;
use std::process::Command;

const COMMIT_DIGIT_COUNT: usize = 8;
/// `git archive` replaces its contents by the commit.
const COMMIT_FILE: &str = "commit.txt";

/// Names the workspace's own repository, so that git does not find one in a parent directory.
fn run_git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(["--git-dir", "../../.git"]).args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

fn read_checkout_commit() -> Option<String> {
    // The log of HEAD grows with each commit and checkout. Without it, the branch's own file changes.
    let branch = run_git(&["symbolic-ref", "--quiet", "HEAD"]);
    for name in ["HEAD", "logs/HEAD"].into_iter().chain(branch.as_deref()) {
        let path = run_git(&["rev-parse", "--git-path", name])?;
        if Path::new(&path).exists() {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    run_git(&["rev-parse", "HEAD"])
}

fn main() {
    println!("cargo::rerun-if-changed={COMMIT_FILE}");
    let archived_commit = std::fs::read_to_string(COMMIT_FILE).ok().filter(|text| !text.starts_with('$'));
    let commit = archived_commit.or_else(read_checkout_commit);
    let suffix = commit.map(|commit| format!("+{commit:.COMMIT_DIGIT_COUNT$}")).unwrap_or_default();
    println!("cargo::rustc-env=FOLKRING_RELEASE={}{suffix}", env!("CARGO_PKG_VERSION"));
}
