//! The operator's controls of trade: the halt, suspended members and quotas.
//!
//! A proxy decides each write under its own map. Every change raises the map's *admission version*, and the leader returns
//! any batch of an older map from the moment that it proposes the change. So no write that the controls forbid follows their
//! entry in the log, although the leader reads no member or subject. See `journal/controls.md`.

use std::collections::{BTreeMap, VecDeque};

use folkring_book::{MemberId, Refusal, Subject, WriteRequest};
use serde::{Deserialize, Serialize};

use crate::ClusterMap;

/// Every map entry repeats them, at 4 bytes each for ids below 2^28.
const MAX_SUSPENDED_MEMBER_COUNT: usize = 100_000;
const MAX_WRITE_QUOTA_COUNT: usize = 10_000;
/// A copy of a command that arrives after this many other commands is executed again.
const MAX_COMMAND_ID_COUNT: usize = 1_024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Controls {
    pub is_halted: bool,
    /// Sorted. The controller clones the map for each plan, which costs less with an array than with a tree.
    pub suspended_members: Vec<MemberId>,
    /// Writes per second by subject. A rate of 0 pauses the subject.
    pub write_rates: BTreeMap<Subject, u32>,
    pub open_offers_per_member: Option<u32>,
}

/// The ids of the last [`ControlCommand`]s, oldest first.
pub type CommandIds = VecDeque<u64>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ControlCommand {
    /// Equal in all copies of one command. A delayed copy of a resume would otherwise undo a later halt.
    pub command_id: u64,
    pub changes: Vec<ControlChange>,
}

/// `None` removes a quota.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ControlChange {
    HaltMarket,
    ResumeMarket,
    /// The member's offers are cancelled afterwards, and no loop clears them meanwhile.
    SuspendMember(MemberId),
    ResumeMember(MemberId),
    SetWriteRate(Subject, Option<u32>),
    SetOpenOffersPerMember(Option<u32>),
}

impl Controls {
    #[inline]
    pub fn is_suspended(&self, member_id: MemberId) -> bool {
        self.suspended_members.binary_search(&member_id).is_ok()
    }

    /// Why `request` may not commit, whatever the book holds. A cancel always may, and a dry run commits nothing.
    #[inline]
    pub fn find_refusal(&self, request: &WriteRequest) -> Option<Refusal> {
        let operation = &request.operation;
        let refusal = if self.is_halted {
            Refusal::MarketHalted
        } else if let Some(member_id) = operation.member_id().filter(|&id| self.is_suspended(id)) {
            Refusal::MemberSuspended { member_id, leg_index: None }
        } else if self.write_rates.get(&request.subject) == Some(&0) {
            Refusal::SubjectPaused
        } else {
            return None;
        };
        (!operation.is_cancel() && !operation.is_dry_run()).then_some(refusal)
    }

    fn apply_change(&mut self, change: ControlChange) -> Result<(), String> {
        match change {
            ControlChange::HaltMarket => self.is_halted = true,
            ControlChange::ResumeMarket => self.is_halted = false,
            ControlChange::SuspendMember(member_id) => {
                if let Err(index) = self.suspended_members.binary_search(&member_id) {
                    self.suspended_members.insert(index, member_id);
                }
            }
            ControlChange::ResumeMember(member_id) => self.suspended_members.retain(|&id| id != member_id),
            ControlChange::SetWriteRate(subject, Some(rate)) => _ = self.write_rates.insert(subject, rate),
            ControlChange::SetWriteRate(subject, None) => _ = self.write_rates.remove(&subject),
            ControlChange::SetOpenOffersPerMember(limit) => self.open_offers_per_member = limit,
        }
        if self.suspended_members.len() > MAX_SUSPENDED_MEMBER_COUNT {
            return Err(format!(
                "the limit of {MAX_SUSPENDED_MEMBER_COUNT} suspended members is reached; resume a member first"
            ));
        }
        if self.write_rates.len() > MAX_WRITE_QUOTA_COUNT {
            return Err(format!(
                "the limit of {MAX_WRITE_QUOTA_COUNT} subjects with writes_per_s is reached; clear a quota first"
            ));
        }
        Ok(())
    }
}

impl ClusterMap {
    pub fn controls(&self) -> &Controls {
        &self.extension.controls
    }

    /// The version of the last map that revoked a token or changed the controls.
    pub fn get_admission_version(&self) -> u64 {
        self.extension.admission_version.max(self.get_revocation_version())
    }

    /// A map that has only the controls and their version.
    pub fn extract_controls(&self) -> Self {
        let mut map = Self::default();
        (map.extension.controls, map.extension.admission_version) =
            (self.controls().clone(), self.extension.admission_version);
        map
    }

    /// After an error, the caller must discard the map. The leader increments `version` when it proposes it.
    pub fn change_controls(&mut self, command: ControlCommand) -> Result<(), String> {
        let extension = &mut self.extension;
        if extension.control_command_ids.contains(&command.command_id) {
            return Ok(());
        }
        command.changes.into_iter().try_for_each(|change| extension.controls.apply_change(change))?;
        if extension.control_command_ids.len() == MAX_COMMAND_ID_COUNT {
            extension.control_command_ids.pop_front();
        }
        extension.control_command_ids.push_back(command.command_id);
        extension.admission_version = self.version + 1;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::ControlChange::*;
    use super::*;
    use crate::codec::{decode_value, encode_value};

    fn apply_change(map: &mut ClusterMap, command_id: u64, change: ControlChange) -> Result<(), String> {
        map.change_controls(ControlCommand { command_id, changes: vec![change] })
    }

    #[test]
    fn delayed_copy_of_a_resume_does_not_undo_a_later_halt() {
        let mut map = ClusterMap::default();
        for (command_id, change) in [(1, ResumeMarket), (2, HaltMarket), (1, ResumeMarket)] {
            apply_change(&mut map, command_id, change).unwrap();
            map.version += 1;
        }
        assert!(map.controls().is_halted);
        assert_eq!(map.get_admission_version(), 2);
        assert_eq!(decode_value::<ClusterMap>(&encode_value(&map)), map);
    }

    #[test]
    fn full_tables_refuse_only_new_entries() {
        let mut map = ClusterMap::default();
        let controls = &mut map.extension.controls;
        controls.suspended_members.extend((1..=100_000).map(|index| MemberId(30 * index)));
        controls.write_rates.extend((0..10_000).map(|index| (format!("fleet-{index}").into(), 100)));
        assert!(encode_value(&map).len() < 500_000);
        apply_change(&mut map, 1, SuspendMember(MemberId(30))).unwrap();
        apply_change(&mut map, 2, SetWriteRate("fleet-0".into(), Some(5))).unwrap();
        let get_error = |change| apply_change(&mut map.clone(), 3, change).unwrap_err();
        assert!(get_error(SuspendMember(MemberId(31))).contains("100000 suspended members"));
        assert!(get_error(SetWriteRate("other".into(), Some(5))).contains("10000 subjects"));
    }
}
