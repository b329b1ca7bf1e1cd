//! Keeps apart the revisions of clusters that continue one history.
//!
//! A restore or a recovery may abandon transactions whose revisions and offer ids clients still hold. The
//! continuation therefore issues its revisions in a new epoch. An epoch is a `u32` with two parts:
//!
//! - The low 8 bits are its number, which becomes the top 8 bits of each revision. Restores take odd numbers
//!   and record them in the archive. A recovery knows no archive, so it takes an even number.
//! - The high 24 bits select where the 44-bit revision counter starts, within the first eighth of its range. A
//!   restore draws them at random, because two copies of an archive do not see each other's records.

use crate::Revision;

const NUMBER_BITS: u32 = 8;
const COUNTER_BITS: u32 = 44;
const START_SHIFT: u32 = 17;
pub const MAX_EPOCH_NUMBER: u32 = (1 << NUMBER_BITS) - 1;

pub fn get_epoch_number(epoch: u32) -> u32 {
    epoch & MAX_EPOCH_NUMBER
}

/// The epoch in which a cluster of `epoch` continues after a recovery, or `None` if no number remains.
pub fn compute_recovery_epoch(epoch: u32) -> Option<u32> {
    (get_epoch_number(epoch | 1) < MAX_EPOCH_NUMBER).then(|| (epoch | 1) + 1)
}

/// The epoch numbers, ascending, that a restore can take if its source has issued `newest_revision`.
pub fn list_restore_numbers(newest_revision: Revision) -> Vec<u32> {
    (newest_revision.epoch() + 1..=MAX_EPOCH_NUMBER).filter(|number| number % 2 == 1).collect()
}

pub fn build_restore_epoch(number: u32, random_bits: u32) -> u32 {
    assert!(number % 2 == 1 && number <= MAX_EPOCH_NUMBER, "{number} is not the epoch number of a restore");
    random_bits << NUMBER_BITS | number
}

impl Revision {
    /// The number of this revision's epoch. Use [`Self::is_in_epoch`] to compare with a whole epoch.
    pub fn epoch(self) -> u32 {
        (self.0 >> COUNTER_BITS) as u32
    }

    pub fn is_in_epoch(self, epoch: u32) -> bool {
        self.epoch() == get_epoch_number(epoch) && self >= Self::from_epoch(epoch)
    }

    /// The revision that precedes the first transaction of `epoch`.
    pub fn from_epoch(epoch: u32) -> Self {
        let (number, start) = (get_epoch_number(epoch), epoch >> NUMBER_BITS);
        Self(u64::from(number) << COUNTER_BITS | u64::from(start) << START_SHIFT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{OfferId, Slot};

    #[test]
    fn recovery_never_takes_the_number_of_a_restore() {
        let restore_numbers = list_restore_numbers(Revision(0));
        for epoch in (0..=MAX_EPOCH_NUMBER).flat_map(|number| [number, number | u32::MAX << NUMBER_BITS]) {
            let Some(next) = compute_recovery_epoch(epoch) else {
                assert!(get_epoch_number(epoch) >= MAX_EPOCH_NUMBER - 1);
                continue;
            };
            assert!(get_epoch_number(next) > get_epoch_number(epoch));
            assert!(!restore_numbers.contains(&get_epoch_number(next)));
        }
    }

    #[test]
    fn latest_start_leaves_seven_eighths_of_the_counter() {
        assert_eq!(Revision::from_epoch(1), Revision(1 << 44));
        let epoch = build_restore_epoch(MAX_EPOCH_NUMBER, u32::MAX);
        let revision = Revision(Revision::from_epoch(epoch).0 + (7 << 41));
        assert!(revision.is_in_epoch(epoch) && !Revision::from_epoch(MAX_EPOCH_NUMBER).is_in_epoch(epoch));
        assert_eq!(OfferId::new(revision, Slot(4095)).post_revision(), revision);
    }
}
