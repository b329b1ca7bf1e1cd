//! Decides whether two processes can exchange messages, although they may run different releases.

use folkring_wire::build::{get_release, get_supported_versions};
use folkring_wire::version::{ClusterVersion, UnsupportedVersion, VersionRange};
use serde::{Deserialize, Serialize};
use thiserror::Error;

/// What a hello states about its sender. Every release must decode it, so its layout never changes.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct PeerVersions {
    pub release: String,
    pub supported: VersionRange,
    /// That of the sender's map. A command does not state one.
    pub cluster_version: Option<ClusterVersion>,
}

impl PeerVersions {
    pub fn from_process() -> Self {
        Self { release: get_release().to_owned(), supported: get_supported_versions(), cluster_version: None }
    }

    /// Both sides must support the newer of the cluster versions that they know.
    pub fn check_peer(&self, peer: &Self) -> Result<(), VersionConflict> {
        let Some(version) = self.cluster_version.max(peer.cluster_version) else { return Ok(()) };
        (self.supported.check_version(version))
            .map_err(|error| VersionConflict::OwnBuild { peer_release: peer.release.clone(), error })?;
        match peer.supported.contains(version) {
            true => Ok(()),
            false => Err(VersionConflict::PeerBuild { peer: peer.clone(), version }),
        }
    }
}

#[derive(Clone, Debug, Error, PartialEq)]
pub enum VersionConflict {
    #[error("the cluster runs folkring {peer_release}, and {error}")]
    OwnBuild { peer_release: String, error: UnsupportedVersion },
    #[error("the peer runs folkring {}, which supports {} and not cluster version {version}", peer.release, peer.supported)]
    PeerBuild { peer: PeerVersions, version: ClusterVersion },
    #[error(
        "the peer closed the connection without a hello; it has exited, or runs folkring 0.2.0 or earlier"
    )]
    NoHello,
}
