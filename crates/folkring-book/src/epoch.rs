//! Keeps apart the revisions of clusters that continue one history.
//!
//! A restore may abandon transactions whose revisions and offer ids clients still hold. The new cluster therefore
//! issues its revisions in a new epoch. An epoch is a `u32` with two parts:
//!
//! - The low 8 bits are its number, which becomes the top 8 of each revision's 52 bits. A restore records the number
//!   in the archive, so that no other takes it.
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

pub fn build_restore_epoch(number: u32, random_bits: u32) -> u32 {
    assert!((1..=MAX_EPOCH_NUMBER).contains(&number), "{number} is not the epoch number of a restore");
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

    /// Whether this is the result of [`Self::from_epoch`] for some restore. One in 131,072 later revisions is such a result too.
    pub fn can_start_epoch(self) -> bool {
        self.epoch() > 0 && self.0.trailing_zeros() >= START_SHIFT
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
    fn latest_start_leaves_seven_eighths_of_the_counter() {
        assert_eq!(Revision::from_epoch(1), Revision(1 << 44));
        let epoch = build_restore_epoch(MAX_EPOCH_NUMBER, u32::MAX);
        let revision = Revision(Revision::from_epoch(epoch).0 + (7 << 41));
        assert!(revision.is_in_epoch(epoch) && !Revision::from_epoch(MAX_EPOCH_NUMBER).is_in_epoch(epoch));
        assert_eq!(OfferId::new(revision, Slot(4095)).post_revision(), revision);
    }
}
