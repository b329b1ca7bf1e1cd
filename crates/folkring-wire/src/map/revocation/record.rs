//! Carries the revocations of a cluster into one that is restored with its keys. See `journal/restored-credentials.md`.

use std::collections::BTreeMap;

use folkring_book::{Subject, UnixMillis};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, MachineId};

/// The machines of a credential generation start at this multiple of it, so that no id of an earlier one returns.
const MACHINE_IDS_PER_GENERATION: u32 = 10_000;
/// Token versions have 16 bits for it.
const MAX_GENERATION: u32 = u16::MAX as u32;

/// What a map says about the tokens and certificates that are no longer valid.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevocationRecord {
    /// No token or machine id belongs to a later credential generation.
    generation: u32,
    tokens: BTreeMap<String, UnixMillis>,
    subject_times: BTreeMap<Subject, UnixMillis>,
    subject_versions: BTreeMap<Subject, u64>,
    dropped_bounds: (UnixMillis, u64),
}

fn merge_limits<K: Ord>(limits: &mut BTreeMap<K, u64>, others: BTreeMap<K, u64>) {
    for (key, other) in others {
        limits.entry(key).and_modify(|limit| *limit = other.max(*limit)).or_insert(other);
    }
}

impl RevocationRecord {
    /// Afterwards it revokes every token that either record does.
    pub fn merge(&mut self, other: Self) {
        self.generation = self.generation.max(other.generation);
        merge_limits(&mut self.tokens, other.tokens);
        merge_limits(&mut self.subject_times, other.subject_times);
        merge_limits(&mut self.subject_versions, other.subject_versions);
        let (own, others) = (self.dropped_bounds, other.dropped_bounds);
        self.dropped_bounds = (own.0.max(others.0), own.1.max(others.1));
    }

    pub fn count_tokens(&self) -> usize {
        self.tokens.len()
    }

    pub fn count_subjects(&self) -> usize {
        let subjects =
            self.subject_times.keys().filter(|subject| !self.subject_versions.contains_key(*subject));
        subjects.count() + self.subject_versions.len()
    }

    /// Begins the generation of a restore. Its `epoch_number` keeps it apart from other restores of the same cluster.
    pub fn advance_generation(&mut self, epoch_number: u32) -> Result<(), String> {
        self.generation = self.generation.saturating_add(epoch_number);
        match self.generation {
            ..=MAX_GENERATION => Ok(()),
            generation => {
                Err(format!("credential generation {generation} exceeds the limit of {MAX_GENERATION}"))
            }
        }
    }

    pub fn get_first_machine_id(&self) -> MachineId {
        MachineId(self.generation * MACHINE_IDS_PER_GENERATION)
    }
}

impl ClusterMap {
    pub fn export_revocations(&self) -> RevocationRecord {
        let last_ids = [self.machines.keys().next_back(), self.retired_machines.keys().next_back()];
        let last_id = last_ids.into_iter().flatten().max().copied().unwrap_or_default();
        let versions = &self.extension.revocation_versions;
        RevocationRecord {
            generation: self.extension.credential_generation.max(last_id.0 / MACHINE_IDS_PER_GENERATION),
            tokens: self.revocations.tokens.clone(),
            subject_times: self.revocations.subjects.clone(),
            subject_versions: versions.subjects.clone(),
            dropped_bounds: versions.dropped_bounds,
        }
    }

    /// For the first map of a restored cluster.
    pub fn import_revocations(&mut self, record: RevocationRecord) {
        self.extension.credential_generation = record.generation;
        (self.revocations.tokens, self.revocations.subjects) = (record.tokens, record.subject_times);
        let versions = &mut self.extension.revocation_versions;
        (versions.subjects, versions.dropped_bounds) = (record.subject_versions, record.dropped_bounds);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::TokenIdentity;

    fn issue_token(
        map: &ClusterMap,
        token_id: &'static str,
        subject: &'static str,
    ) -> TokenIdentity<'static> {
        TokenIdentity {
            token_id,
            subject,
            issued_at: 10,
            expires_at: 100,
            revocation_version: map.get_token_version(),
        }
    }

    fn revoke_subject(map: &mut ClusterMap, subject: &str) {
        map.revoke_subject_by_version(subject.into(), map.get_token_version()).unwrap();
        map.version += 1;
    }

    fn restore_map(mut record: RevocationRecord) -> ClusterMap {
        let mut map = ClusterMap { version: 1, ..ClusterMap::default() };
        record.advance_generation(1).unwrap();
        map.import_revocations(record);
        map
    }

    #[test]
    fn restored_map_has_the_revocations_of_both_records() {
        let mut maps = [(); 2].map(|()| ClusterMap { version: 50, ..ClusterMap::default() });
        let tokens =
            [("a", "first"), ("b", "second"), ("c", "other"), ("dropped", "other"), ("valid", "other")]
                .map(|(token_id, subject)| issue_token(&maps[0], token_id, subject));
        let dropped = TokenIdentity { expires_at: 20, ..tokens[3] };
        revoke_subject(&mut maps[0], "first");
        maps[1].revoke_subject_by_time("second".into(), 11).unwrap();
        maps[1].revoke_token("dropped".into(), 20, 0).unwrap();
        maps[1].revoke_token("c".into(), 100, 30).unwrap();
        let reissued = issue_token(&maps[0], "d", "first");
        let mut record = maps[0].export_revocations();
        record.merge(maps[1].export_revocations());
        let map = restore_map(record);
        assert!([tokens[0], tokens[1], tokens[2], dropped].iter().all(|&token| map.is_token_revoked(token)));
        let new_token = issue_token(&map, "e", "first");
        assert!([tokens[4], reissued, new_token].iter().all(|&token| !map.is_token_revoked(token)));
    }

    #[test]
    fn revocation_of_a_subject_covers_a_token_from_after_the_record() {
        let mut map = ClusterMap { version: 50, ..ClusterMap::default() };
        for _ in 0..3 {
            let record = map.export_revocations();
            map.version += 1 << 32;
            revoke_subject(&mut map, "other");
            let token = issue_token(&map, "a", "fleet");
            map = restore_map(record);
            assert!(!map.is_token_revoked(token));
            revoke_subject(&mut map, "fleet");
            assert!(map.is_token_revoked(token) && !map.is_token_revoked(issue_token(&map, "b", "fleet")));
        }
    }
}
