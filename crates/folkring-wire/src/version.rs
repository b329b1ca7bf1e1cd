//! The cluster version, which lets two adjacent releases run together.
//!
//! The map states one [`ClusterVersion`]. It selects every format and every rule of the state machine, so a newer build behaves
//! exactly like the older one until `folkring cluster finalize-upgrade` raises it. `docs/contributing.md` has the recipe
//! for a gated change, and `journal/cluster-version.md` the reasons.
//!
//! Every release must decode the types of this file, so their layouts never change.

use std::fmt;

use serde::{Deserialize, Serialize};
use thiserror::Error;

/// The versions that this build can run. A release that changes a format or a rule adds one.
pub const SUPPORTED_VERSIONS: VersionRange =
    VersionRange { oldest: ClusterVersion(1), newest: ClusterVersion(2) };

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterVersion(pub u8);

/// Data from before the first cluster version counts as that version.
impl Default for ClusterVersion {
    fn default() -> Self {
        Self(1)
    }
}

impl ClusterVersion {
    /// Returns `None` if this version precedes `VERSION`. The caller must then use the earlier format or rule.
    pub fn since<const VERSION: u8>(self) -> Option<Since<VERSION>> {
        (self.0 >= VERSION).then_some(Since(()))
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Proves that the cluster has reached `VERSION`, and encodes to no bytes. Each enum variant that `VERSION` adds has such a field,
/// so that no code can construct the variant without asking [`ClusterVersion::since`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Since<const VERSION: u8>(());

/// The cluster versions that one build can run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub oldest: ClusterVersion,
    pub newest: ClusterVersion,
}

impl Default for VersionRange {
    fn default() -> Self {
        crate::build::get_supported_versions()
    }
}

impl VersionRange {
    pub fn contains(self, version: ClusterVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    pub fn check_version(self, version: ClusterVersion) -> Result<(), UnsupportedVersion> {
        if self.contains(version) { Ok(()) } else { Err(UnsupportedVersion { version, supported: self }) }
    }

    /// Accepts earlier versions too, because every build reads all released data.
    pub fn check_stored_version(self, version: ClusterVersion) -> Result<(), UnsupportedVersion> {
        self.check_version(version.max(self.oldest))
    }
}

/// For example `cluster versions 1 to 2`.
impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(formatter, "cluster version {}", self.newest),
            false => write!(formatter, "cluster versions {} to {}", self.oldest, self.newest),
        }
    }
}

#[derive(Clone, Copy, Debug, Error, PartialEq, Eq)]
#[error("this binary supports {supported} and is too {} for cluster version {version}; {}",
    if self.is_binary_too_old() { "old" } else { "new" },
    if self.is_binary_too_old() {
        "use the newer release, because a finalized upgrade cannot be rolled back"
    } else {
        "first upgrade to each release in between, and run `folkring cluster finalize-upgrade` with it"
    })]
pub struct UnsupportedVersion {
    pub version: ClusterVersion,
    pub supported: VersionRange,
}

impl UnsupportedVersion {
    pub fn is_binary_too_old(&self) -> bool {
        self.version > self.supported.newest
    }
}

/// One attempt to raise the cluster version. It succeeds when every machine has durably *promised* to refuse a build that does not
/// support `version`. A later map without the attempt releases the promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finalization {
    pub version: ClusterVersion,
    /// The map that started the attempt. It tells the promises of two attempts apart.
    pub map_version: u64,
}

impl crate::ClusterMap {
    pub fn cluster_version(&self) -> ClusterVersion {
        self.extension.cluster_version
    }

    /// The attempt that a build with `supported` versions must promise.
    pub fn find_supported_finalization(&self, supported: VersionRange) -> Option<Finalization> {
        self.extension.finalization.filter(|finalization| supported.contains(finalization.version))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode_value;

    const SECOND_AND_THIRD: VersionRange =
        VersionRange { oldest: ClusterVersion(2), newest: ClusterVersion(3) };

    #[test]
    fn proof_of_a_version_exists_from_that_version_on_and_has_no_bytes() {
        let proofs = [1, 2, 3].map(|version| ClusterVersion(version).since::<2>());
        assert_eq!(proofs.map(|proof| proof.is_some()), [false, true, true]);
        assert_eq!(encode_value(&(proofs[1].unwrap(), 7_u8)), [7]);
    }

    #[test]
    fn error_says_whether_the_binary_is_too_old_or_too_new() {
        let describe =
            |version| SECOND_AND_THIRD.check_version(ClusterVersion(version)).unwrap_err().to_string();
        assert!(describe(1).contains("cluster versions 2 to 3 and is too new for cluster version 1"));
        assert!(describe(4).contains("is too old for cluster version 4"));
    }

    #[test]
    fn stored_data_may_be_older_than_the_range_but_not_newer() {
        let results = [1, 3, 4].map(|version| SECOND_AND_THIRD.check_stored_version(ClusterVersion(version)));
        assert_eq!(results.map(|result| result.is_ok()), [true, true, false]);
    }
}
