//! The lease with which rolling restarts from different directories or computers exclude each other.
//!
//! Two commands would both see the end of a wave, and then each stop a replica of the same shard. So each sequencer grants a lease
//! to one command, and a command starts a wave only while most of the answering sequencers grant it. The leases are in memory and need no
//! leader, because a restart must be able to repair a cluster that has none. A wave restarts one sequencer, and the others keep theirs.

use std::fmt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// Longer than a poll of a command that waits for silent nodes.
pub const LEASE_DURATION: Duration = Duration::from_secs(60);

/// A file lock admits one command per directory. So a command that is repeated after an interruption can continue its lease.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaseHolder {
    directory: String,
    host_name: String,
    /// Tells computers with the same `host_name` apart.
    boot_id: String,
}

impl LeaseHolder {
    pub fn for_directory(directory: &Path) -> Result<Self> {
        let read_value = |name: &str| {
            let path = format!("/proc/sys/kernel/{name}");
            let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))?;
            anyhow::Ok(text.trim().to_owned())
        };
        Ok(Self {
            directory: directory.canonicalize()?.display().to_string(),
            host_name: read_value("hostname")?,
            boot_id: read_value("random/boot_id")?,
        })
    }
}

impl fmt::Display for LeaseHolder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} on {}", self.directory, self.host_name)
    }
}

/// What one sequencer has granted.
#[derive(Default)]
pub struct RestartLease {
    /// With the time at which the lease expires.
    grant: Option<(LeaseHolder, Instant)>,
}

impl RestartLease {
    /// Lets the lease of `holder` end after `duration`, unless another holder has one. Returns that other holder.
    pub fn renew(&mut self, holder: LeaseHolder, duration: Duration, now: Instant) -> Option<LeaseHolder> {
        match &self.grant {
            Some((other, expires_at)) if *other != holder && now < *expires_at => Some(other.clone()),
            _ => {
                self.grant = Some((holder, now + duration.min(LEASE_DURATION)));
                None
            }
        }
    }
}

/// Given each sequencer's result of [`RestartLease::renew`], returns another holder unless most of them have granted the lease.
pub fn find_excluding_holder(results: Vec<Option<LeaseHolder>>) -> Option<LeaseHolder> {
    let reply_count = results.len();
    let mut other_holders = Vec::from_iter(results.into_iter().flatten());
    (2 * other_holders.len() >= reply_count).then(|| other_holders.pop())?
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_holder(boot_id: &str) -> LeaseHolder {
        LeaseHolder { directory: "/cluster".into(), host_name: "localhost".into(), boot_id: boot_id.into() }
    }

    #[test]
    fn lease_excludes_another_holder_until_it_expires_or_its_holder_releases_it() {
        let (mut lease, start) = (RestartLease::default(), Instant::now());
        for (time_s, holder, duration_s, expected) in [
            (0, "a", 60, None),
            (30, "a", 60, None),
            (89, "b", 0, Some("a")),
            (89, "b", 60, Some("a")),
            (90, "b", 60, None),
            (91, "b", 0, None),
            (91, "a", u64::MAX, None),
            (151, "b", 60, None),
        ] {
            let now = start + Duration::from_secs(time_s);
            let other = lease.renew(create_holder(holder), Duration::from_secs(duration_s), now);
            assert_eq!(other, expected.map(create_holder), "{holder} at {time_s} s");
        }
    }

    #[test]
    fn command_needs_most_of_the_answering_sequencers() {
        for (grant_count, refusal_count, is_excluded) in
            [(3, 0, false), (2, 1, false), (1, 0, false), (0, 0, false), (1, 1, true), (1, 2, true)]
        {
            let results = [vec![None; grant_count], vec![Some(create_holder("b")); refusal_count]].concat();
            assert_eq!(
                find_excluding_holder(results).is_some(),
                is_excluded,
                "{grant_count}, {refusal_count}"
            );
        }
    }
}
