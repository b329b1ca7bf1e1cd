//! Numeric identifiers and their mapping to slots.

/// Milliseconds since the Unix epoch.
pub type UnixMillis = u64;

const SLOT_BITS: u32 = 12;
pub const SLOT_COUNT: usize = 1 << SLOT_BITS;

/// Defines a numeric newtype that displays as its number.
#[macro_export]
macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
        pub struct $name(pub $inner);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// The position of a committed transaction. An offer's version is the revision of its last change.
    Revision(u64)
}
define_id! {
    /// The revision of the offer's post, followed by its member's slot.
    OfferId(u64)
}
define_id! { MemberId(u64) }
define_id! { Good(u32) }
define_id! {
    /// The unit of placement. The cluster map assigns each slot to one shard.
    Slot(u16)
}

impl Revision {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl OfferId {
    pub fn new(post_revision: Revision, slot: Slot) -> Self {
        Self(post_revision.0 << SLOT_BITS | u64::from(slot.0))
    }

    pub fn slot(self) -> Slot {
        Slot::from_hash(self.0)
    }

    pub fn post_revision(self) -> Revision {
        Revision(self.0 >> SLOT_BITS)
    }
}

impl MemberId {
    pub fn slot(self) -> Slot {
        Slot::from_hash(xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes()))
    }
}

impl Slot {
    pub fn from_hash(hash: u64) -> Self {
        Self((hash % SLOT_COUNT as u64) as u16)
    }

    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}
