//! The golden files of one cluster version.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use folkring_wire::version::{ClusterVersion, SUPPORTED_VERSIONS, VersionRange};

/// Longer values are stated as a hash.
const MAX_LITERAL_BYTES: usize = 160;
const MAX_REPORTED_LINE_COUNT: usize = 12;

pub struct Golden {
    pub version: ClusterVersion,
    directory: PathBuf,
}

impl Golden {
    pub fn list_supported() -> impl Iterator<Item = Self> {
        (SUPPORTED_VERSIONS.oldest.0..=SUPPORTED_VERSIONS.newest.0).map(|number| Self {
            version: ClusterVersion(number),
            directory: Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("golden/version-{number}")),
        })
    }

    /// A build whose new clusters have this version.
    pub fn get_build(&self) -> VersionRange {
        VersionRange { newest: self.version, ..SUPPORTED_VERSIONS }
    }

    pub fn is_frozen(&self) -> bool {
        self.directory.join("frozen").exists()
    }

    pub fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.directory.join(name)).unwrap_or_default()
    }

    /// Writes the file only for `scripts/update-formats`, and only while the version is not frozen.
    pub fn update_file(&self, name: &str, build_contents: impl FnOnce() -> String) {
        if std::env::var_os("FOLKRING_UPDATE_FORMATS").is_some() && !self.is_frozen() {
            std::fs::create_dir_all(&self.directory).unwrap();
            std::fs::write(self.directory.join(name), build_contents()).unwrap();
        }
    }

    #[track_caller]
    pub fn assert_file(&self, name: &str, actual: &str) {
        self.update_file(name, || actual.to_owned());
        let expected = self.read_file(name);
        assert!(
            expected == actual,
            "{}",
            self.describe_failure(name, &describe_difference(&expected, actual))
        );
    }

    /// Like [`Self::assert_file`], but a later build may omit lines of a frozen version, because it may send fewer messages.
    #[track_caller]
    pub fn assert_known_lines(&self, name: &str, actual: &str) {
        let expected = self.read_file(name);
        if !(self.is_frozen() && BTreeSet::from_iter(actual.lines()).is_subset(&expected.lines().collect())) {
            self.assert_file(name, actual);
        }
    }

    pub fn describe_failure(&self, name: &str, details: &str) -> String {
        let advice = match self.is_frozen() {
            true => {
                "That version is frozen, so gate the change; see \"Changing a format or a rule\" in docs/contributing.md"
            }
            false => "If that is intended, run scripts/update-formats and review the difference",
        };
        format!("{name} of cluster version {} has changed. {advice}.\n{details}", self.version)
    }
}

pub fn describe_difference(expected: &str, actual: &str) -> String {
    let list_missing_lines = |prefix: &'static str, text: &str, other: &str| {
        let other_lines = BTreeSet::from_iter(other.lines());
        let lines = text.lines().filter(|line| !other_lines.contains(line));
        String::from_iter(lines.take(MAX_REPORTED_LINE_COUNT).map(|line| format!("{prefix} {line}\n")))
    };
    list_missing_lines("-", expected, actual) + &list_missing_lines("+", actual, expected)
}

pub fn format_bytes(bytes: &[u8]) -> String {
    match bytes.len() {
        ..=MAX_LITERAL_BYTES => hex::encode(bytes),
        length => format!("{length} bytes with the hash {:016x}", xxhash_rust::xxh3::xxh3_64(bytes)),
    }
}

#[test]
fn every_version_but_the_newest_is_frozen() {
    for golden in Golden::list_supported().filter(|golden| golden.version < SUPPORTED_VERSIONS.newest) {
        assert!(
            golden.is_frozen(),
            "cluster version {} has a successor, but no file `frozen`",
            golden.version
        );
    }
}
