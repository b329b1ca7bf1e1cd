//! Revoked tokens, ordered by map versions rather than by clocks.
//!
//! A map's *revocation version* is the version of the last map that revoked anything. A write carries the one under which its
//! gateway accepted the token, so a proxy can refuse it if the gateway has missed a revocation. A token carries the *token
//! version* that its issuer knew, which tells a token from before a revocation of its subject from a later one. That is the
//! revocation version, with the number of the restore that kept the keys in its high bits.

mod record;

use std::collections::{BTreeMap, VecDeque};

use folkring_book::{Subject, UnixMillis};
use serde::{Deserialize, Serialize};

pub use self::record::RevocationRecord;
use crate::ClusterMap;

/// Of token ids that have not expired, and of subjects. Every map entry repeats them, at about 40 bytes each.
const MAX_REVOCATION_COUNT: usize = 50_000;
/// Every write is refused if its gateway has missed this many revocations.
const MAX_RECENT_COUNT: usize = 1_024;
const MAP_VERSION_BITS: u32 = 48;

/// The part that storage format 2 has too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    /// Token id to the token's expiry, after which the entry can be dropped.
    pub tokens: BTreeMap<String, UnixMillis>,
    /// Subject to the time before which its tokens are invalid.
    pub subjects: BTreeMap<Subject, UnixMillis>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevocationVersions {
    /// Subject to the highest token version of its invalid tokens.
    subjects: BTreeMap<Subject, u64>,
    /// The last revocations in order: each one's map version, and the fingerprint of its token id or subject.
    recent: VecDeque<(u64, u32)>,
    /// Upper bounds on the expiry and on the token version of the tokens whose entries were dropped. Tokens
    /// within both stay invalid, so no wrong clock can make a revoked token valid again.
    dropped_bounds: (UnixMillis, u64),
}

/// The claims that decide whether a token is revoked.
#[derive(Clone, Copy, Debug)]
pub struct TokenIdentity<'a> {
    pub token_id: &'a str,
    pub subject: &'a str,
    pub issued_at: UnixMillis,
    pub expires_at: UnixMillis,
    pub revocation_version: u64,
}

/// States that a write's token was valid at `revocation_version`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authorization {
    pub revocation_version: u64,
    pub token_fingerprint: u32,
}

/// After a collision, the writes of a valid token are refused until their gateway has the revocation.
pub fn compute_fingerprint(token_id_or_subject: &str) -> u32 {
    xxhash_rust::xxh3::xxh3_64(token_id_or_subject.as_bytes()) as u32
}

fn check_capacity(kind: &str, count: usize, is_known: bool) -> Result<(), String> {
    if count >= MAX_REVOCATION_COUNT && !is_known {
        return Err(format!("the limit of {MAX_REVOCATION_COUNT} revoked {kind} is reached"));
    }
    Ok(())
}

impl ClusterMap {
    pub fn get_revocation_version(&self) -> u64 {
        self.extension.revocation_versions.recent.back().map_or(0, |&(version, _)| version)
    }

    /// The `revocation_version` of a new token. It exceeds those of the clusters whose keys this one has kept.
    pub fn get_token_version(&self) -> u64 {
        u64::from(self.extension.credential_generation) << MAP_VERSION_BITS | self.get_revocation_version()
    }

    pub fn is_token_revoked(&self, token: TokenIdentity) -> bool {
        let RevocationVersions { subjects, dropped_bounds, .. } = &self.extension.revocation_versions;
        self.revocations.tokens.contains_key(token.token_id)
            || self.revocations.subjects.get(token.subject).is_some_and(|&time| token.issued_at < time)
            || subjects.get(token.subject).is_some_and(|&version| token.revocation_version <= version)
            || (token.expires_at <= dropped_bounds.0 && token.revocation_version <= dropped_bounds.1)
    }

    /// Whether a revocation after `authorization` may name its token or `subject`. Without one, this is one comparison.
    #[inline]
    pub fn is_authorization_outdated(&self, authorization: Authorization, subject: &str) -> bool {
        let recent = self.extension.revocation_versions.recent.iter().rev();
        let missed = recent.take_while(|&&(version, _)| version > authorization.revocation_version);
        missed.zip(1..).any(|(&(_, fingerprint), missed_count)| {
            missed_count == MAX_RECENT_COUNT
                || [authorization.token_fingerprint, compute_fingerprint(subject)].contains(&fingerprint)
        })
    }

    /// Also drops the entries of the tokens that expired before `now`.
    pub fn revoke_token(
        &mut self,
        token_id: String,
        expires_at: UnixMillis,
        now: UnixMillis,
    ) -> Result<(), String> {
        let known_expiry = self.revocations.tokens.get(&token_id).copied();
        if known_expiry < Some(expires_at) {
            self.drop_expired_tokens(now);
            check_capacity(
                "tokens that have not expired",
                self.revocations.tokens.len(),
                known_expiry.is_some(),
            )?;
            self.record_revocation(&token_id);
            self.revocations.tokens.insert(token_id, expires_at);
        }
        Ok(())
    }

    pub fn revoke_subject_by_time(
        &mut self,
        subject: Subject,
        issued_before: UnixMillis,
    ) -> Result<(), String> {
        self.raise_subject_limit(|map| &mut map.revocations.subjects, subject, issued_before)
    }

    pub fn revoke_subject_by_version(
        &mut self,
        subject: Subject,
        max_revocation_version: u64,
    ) -> Result<(), String> {
        // A higher value would also revoke tokens that are issued later.
        let uncommitted_count = self.get_revocation_version().saturating_sub(self.version);
        let current_version = self.get_token_version() - uncommitted_count;
        if max_revocation_version > current_version {
            return Err(format!(
                "max_revocation_version {max_revocation_version} exceeds the cluster's revocation version {current_version}"
            ));
        }
        self.raise_subject_limit(
            |map| &mut map.extension.revocation_versions.subjects,
            subject,
            max_revocation_version,
        )
    }

    fn raise_subject_limit(
        &mut self,
        get_limits: fn(&mut Self) -> &mut BTreeMap<Subject, u64>,
        subject: Subject,
        limit: u64,
    ) -> Result<(), String> {
        let known_limit = get_limits(self).get(&subject).copied();
        if known_limit < Some(limit) {
            check_capacity("subjects", get_limits(self).len(), known_limit.is_some()).map_err(|error| {
                format!("{error}; revoke each token_id instead, or replace all tokens with `folkring cluster rotate-keys`")
            })?;
            self.record_revocation(&subject);
            get_limits(self).insert(subject, limit);
        }
        Ok(())
    }

    /// Makes this the first map of a log that was recovered from the shards. Tokens may name a revocation that only the
    /// lost log had. The revocation version must not be below theirs, or a revocation of their subject would omit them.
    pub fn skip_to_version(&mut self, version: u64) {
        self.version = version - 1;
        self.record_revocation("");
        self.version = version;
    }

    /// The leader increments `version` when it proposes the changed map.
    fn record_revocation(&mut self, token_id_or_subject: &str) {
        let recent = &mut self.extension.revocation_versions.recent;
        if recent.len() == MAX_RECENT_COUNT {
            recent.pop_front();
        }
        recent.push_back((self.version + 1, compute_fingerprint(token_id_or_subject)));
    }

    fn drop_expired_tokens(&mut self, now: UnixMillis) {
        let version = self.get_token_version();
        let bounds = &mut self.extension.revocation_versions.dropped_bounds;
        // After a fast clock has set the bounds, a higher version would invalidate tokens that were issued since.
        if bounds.0 < now {
            for (_, expires_at) in self.revocations.tokens.extract_if(.., |_, expires_at| *expires_at < now) {
                *bounds = (expires_at.max(bounds.0), version);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOKEN: TokenIdentity = TokenIdentity {
        token_id: "0",
        subject: "fleet",
        issued_at: 10,
        expires_at: 100,
        revocation_version: 0,
    };

    fn revoke_token(map: &mut ClusterMap, index: usize, expires_at: UnixMillis, now: UnixMillis) {
        map.revoke_token(index.to_string(), expires_at, now).unwrap();
        map.version += 1;
    }

    #[test]
    fn subject_revocation_ignores_the_issue_time_and_is_idempotent() {
        let mut map = ClusterMap::default();
        for _ in 0..2 {
            map.revoke_subject_by_version("fleet".into(), 0).unwrap();
            map.version += 1;
        }
        assert_eq!(map.get_revocation_version(), 1);
        for issued_at in [0, u64::MAX] {
            assert!(map.is_token_revoked(TokenIdentity { issued_at, ..TOKEN }));
            assert!(!map.is_token_revoked(TokenIdentity { issued_at, revocation_version: 1, ..TOKEN }));
        }
        assert!(!map.is_token_revoked(TokenIdentity { subject: "other", ..TOKEN }));
        assert!(
            map.revoke_subject_by_version("fleet".into(), 2)
                .unwrap_err()
                .contains("max_revocation_version 2")
        );
    }

    #[test]
    fn stored_revocation_by_time_keeps_its_meaning() {
        let mut map = ClusterMap::default();
        map.revocations.subjects.insert("fleet".into(), 11);
        assert!(map.is_token_revoked(TOKEN));
        assert!(!map.is_token_revoked(TokenIdentity { issued_at: 11, ..TOKEN }));
    }

    #[test]
    fn full_table_accepts_tokens_again_once_its_entries_expire() {
        let mut map = ClusterMap::default();
        map.revocations.tokens.extend((1..=MAX_REVOCATION_COUNT).map(|index| (index.to_string(), 50)));
        assert!(map.revoke_token("0".into(), 100, 50).unwrap_err().contains("limit of 50000"));
        revoke_token(&mut map, 0, 100, 51);
        assert_eq!(map.revocations.tokens.len(), 1);
    }

    #[test]
    fn full_subject_table_refuses_only_new_subjects_and_names_the_alternatives() {
        let mut map = ClusterMap::default();
        for index in 0..50_000 {
            assert_eq!(map.revoke_subject_by_version(index.to_string().into(), 0), Ok(()));
            map.version += 1;
        }
        let full_map = map.clone();
        let error = map.revoke_subject_by_version(TOKEN.subject.into(), 0).unwrap_err();
        assert!(
            ["50000 revoked subjects", "token_id", "rotate-keys"].iter().all(|part| error.contains(part)),
            "{error}"
        );
        assert!(map == full_map);

        revoke_token(&mut map, 0, TOKEN.expires_at, 0);
        assert!(map.is_token_revoked(TOKEN));
        map.revoke_subject_by_version("7".into(), 50_000).unwrap();
        assert!(map.is_token_revoked(TokenIdentity {
            token_id: "later",
            subject: "7",
            revocation_version: 50_000,
            ..TOKEN
        }));
    }

    #[test]
    fn fast_clock_makes_no_revoked_token_valid_and_no_later_token_invalid() {
        let mut map = ClusterMap::default();
        revoke_token(&mut map, 0, 100, 20);
        revoke_token(&mut map, 1, 30, 1_000);
        let later =
            TokenIdentity { token_id: "later", revocation_version: map.get_revocation_version(), ..TOKEN };
        revoke_token(&mut map, 2, 100, 40);
        assert!(!map.revocations.tokens.contains_key(TOKEN.token_id));
        assert_eq!([TOKEN, later].map(|token| map.is_token_revoked(token)), [true, false]);
    }

    #[test]
    fn authorization_is_outdated_only_by_a_missed_revocation_that_may_name_it() {
        let mut map = ClusterMap::default();
        revoke_token(&mut map, 0, 100, 0);
        map.revoke_subject_by_version("fleet".into(), 1).unwrap();
        map.version += 1;
        let is_outdated = |map: &ClusterMap, revocation_version, token_id, subject| {
            let token_fingerprint = compute_fingerprint(token_id);
            map.is_authorization_outdated(Authorization { revocation_version, token_fingerprint }, subject)
        };
        assert!(is_outdated(&map, 0, "0", "other") && is_outdated(&map, 1, "valid", "fleet"));
        assert!(!is_outdated(&map, 0, "valid", "other") && !is_outdated(&map, 2, "valid", "fleet"));
        (1..=MAX_RECENT_COUNT).for_each(|index| revoke_token(&mut map, index, 100, 0));
        assert!(is_outdated(&map, 0, "0", "other") && !is_outdated(&map, 3, "valid", "other"));
    }
}
