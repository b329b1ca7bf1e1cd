//! The release and the cluster versions of this process.

use std::sync::{LazyLock, OnceLock};

use crate::version::{ClusterVersion, SUPPORTED_VERSIONS, VersionRange};

/// `OLDEST-NEWEST`. It makes a debug build emulate another release, so that the tests need no second binary.
pub const TEST_VERSIONS_VARIABLE: &str = "FOLKRING_TEST_CLUSTER_VERSIONS";

static RELEASE: OnceLock<&str> = OnceLock::new();

/// Only the binary's own crate knows its commit, so that a new commit rebuilds no other crate.
pub fn set_release(release: &'static str) {
    RELEASE.get_or_init(|| release);
}

/// For example `0.3.0+1a2b3c4d`.
pub fn get_release() -> &'static str {
    RELEASE.get().unwrap_or(&env!("CARGO_PKG_VERSION"))
}

pub fn get_supported_versions() -> VersionRange {
    static VERSIONS: LazyLock<VersionRange> = LazyLock::new(|| {
        let Some(text) = std::env::var(TEST_VERSIONS_VARIABLE).ok().filter(|_| cfg!(debug_assertions)) else {
            return SUPPORTED_VERSIONS;
        };
        let parse_version = |text: &str| Some(ClusterVersion(text.parse().ok()?));
        let versions = text
            .split_once('-')
            .and_then(|(oldest, newest)| parse_version(oldest).zip(parse_version(newest)));
        let (oldest, newest) = versions.expect("FOLKRING_TEST_CLUSTER_VERSIONS has the form OLDEST-NEWEST");
        VersionRange { oldest, newest }
    });
    *VERSIONS
}
