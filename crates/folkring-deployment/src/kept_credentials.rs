//! The keys and revocations that `restore --keep-credentials` takes over from an earlier cluster.
//!
//! The restored cluster has another id, so the nodes of the two never link. Its machines get ids above all earlier ones,
//! so nodes and clients refuse every earlier certificate although they trust the same authority.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use folkring_host::bundle::ClusterConfig;
use folkring_host::files::{read_text, remove_file, write_file};
use folkring_host::operator::find_leader;
use folkring_wire::map::RevocationRecord;
use folkring_wire::{ClusterMap, NodeId, Role};

use crate::directory::ClusterDirectory;

const SECRET_NAMES: [&str; 2] = ["token.key", "ca.key"];
/// These exist during a key rotation, which the restored cluster continues.
const NEXT_SECRET_NAMES: [&str; 2] = ["token.next.key", "ca.next.key"];

/// It has no `Debug`, which keeps the keys out of logs.
#[derive(Clone)]
pub struct KeptCredentials {
    pub config: ClusterConfig,
    pub is_local: bool,
    pub revocations: RevocationRecord,
    /// Whether the earlier cluster still has a leader, and so still accepts writes.
    pub has_leader: bool,
    secrets: Vec<(&'static str, String)>,
    authorities_pem: String,
}

impl KeptCredentials {
    /// Also asks the machines of that cluster, because a survivor may know a revocation that no backup has.
    pub fn read(directory: &ClusterDirectory) -> Result<Self> {
        let read_files = || {
            let next_names =
                NEXT_SECRET_NAMES.into_iter().filter(|name| directory.secret_file(name).exists());
            let secrets = (SECRET_NAMES.into_iter().chain(next_names))
                .map(|name| Ok((name, directory.read_secret(name)?)))
                .collect::<Result<_>>()?;
            let mut operator = directory.open_operator()?;
            let mut revocations = operator.map().export_revocations();
            // A newer map may name further machines.
            while operator.fetch_map(list_map_sources(operator.map()))? {
                revocations.merge(operator.map().export_revocations());
            }
            anyhow::Ok(Self {
                config: directory.read_config()?,
                is_local: operator.map().is_local,
                revocations,
                has_leader: find_leader(&operator.fetch_sequencer_views()?).is_some(),
                secrets,
                authorities_pem: read_text(&directory.ca_certificate_file())?,
            })
        };
        read_files().with_context(|| format!("cannot keep the credentials of {}", directory.path().display()))
    }

    /// Adds the revocations of an archive if they concern these credentials. `token_keys` has the keys that the archived
    /// cluster trusted over time, oldest first.
    pub fn merge_archive(
        &mut self,
        cluster_id: &str,
        token_keys: &[Vec<String>],
        revocations: RevocationRecord,
    ) -> Result<()> {
        let own_keys = &self.config.token_public_keys;
        let is_retired = |key: &String| {
            token_keys.iter().any(|keys| keys.first() == Some(key))
                && token_keys.last().is_some_and(|keys| !keys.contains(key))
        };
        ensure!(
            !own_keys.first().is_some_and(is_retired),
            "the directory of --keep-credentials is older than the archive: it trusts keys that a rotation has replaced \
             since; name a current copy, or restore without that option"
        );
        if self.config.cluster_id.to_string() == cluster_id
            || token_keys.iter().flatten().any(|key| own_keys.contains(key))
        {
            self.revocations.merge(revocations);
        }
        Ok(())
    }

    /// Returns the public keys of tokens.
    pub(crate) fn write_keys(&self, directory: &ClusterDirectory) -> Result<Vec<String>> {
        self.secrets
            .iter()
            .try_for_each(|(name, secret)| write_file(&directory.secret_file(name), secret))?;
        write_file(&directory.ca_certificate_file(), &self.authorities_pem)?;
        Ok(self.config.token_public_keys.clone())
    }
}

/// An interrupted restore may have left those of another cluster.
pub(crate) fn remove_next_secrets(directory: &ClusterDirectory) -> Result<()> {
    NEXT_SECRET_NAMES.iter().try_for_each(|name| remove_file(&directory.secret_file(name)))
}

/// Every sequencer, and one other node of each machine.
fn list_map_sources(map: &ClusterMap) -> Vec<NodeId> {
    let nodes = BTreeMap::from_iter(map.nodes.iter().map(|(&id, node)| (node.machine_id, id)));
    nodes.into_values().chain(map.list_nodes(Role::Sequencer)).collect()
}
