//! The layout of [`Horizons`], which is embedded in other positional records and so cannot gain a field.
//!
//! Format 4 appends [`SEPARATOR`] and the time floors to its list, and then another separator and the restored
//! horizons. Values of earlier formats decode unchanged.

use folkring_book::{Revision, UnixMillis};
use folkring_wire::map::TimeFloors;
use serde::{Deserialize, Serialize};

use super::Horizons;

/// No value of `Horizons::restored_revisions` has all bits set.
const SEPARATOR: u64 = u64::MAX;
/// Set in each appended value. Release 0.2.0 can read this list in a backup. It takes such a value for a time boundary
/// beyond every revision, and one without flags for the end of an epoch.
const APPENDED_FLAGS: u64 = 0b111 << 61;

#[derive(Serialize, Deserialize)]
pub struct StoredHorizons {
    id_time: UnixMillis,
    fill_time: UnixMillis,
    receipt_revision: Revision,
    values: Vec<u64>,
}

impl From<Horizons> for StoredHorizons {
    fn from(horizons: Horizons) -> Self {
        let Horizons { id_time, fill_time, receipt_revision, restored_revisions, time_floors } = horizons;
        let mut values = Vec::from_iter(restored_revisions.iter().map(|revision| revision.0));
        if time_floors != TimeFloors::default() {
            let encode_pair = |(revision, time): (Revision, UnixMillis)| {
                [revision.0, time].map(|value| value | APPENDED_FLAGS)
            };
            values.push(SEPARATOR);
            values.extend(time_floors.iter().flat_map(encode_pair));
            values.push(SEPARATOR);
            values.extend(time_floors.list_restored_horizons().flat_map(encode_pair));
        }
        Self { id_time, fill_time, receipt_revision, values }
    }
}

impl From<StoredHorizons> for Horizons {
    fn from(StoredHorizons { id_time, fill_time, receipt_revision, values }: StoredHorizons) -> Self {
        let mut lists = values.split(|&value| value == SEPARATOR);
        let restored_revisions = lists.next().into_iter().flatten().copied().map(Revision).collect();
        let mut time_floors = TimeFloors::default();
        for pair in lists.next().unwrap_or_default().chunks_exact(2) {
            time_floors.add_floor(Revision(pair[0] & !APPENDED_FLAGS), pair[1] & !APPENDED_FLAGS);
        }
        for pair in lists.next().unwrap_or_default().chunks_exact(2) {
            time_floors.add_restored_horizon(Revision(pair[0] & !APPENDED_FLAGS), pair[1] & !APPENDED_FLAGS);
        }
        Self { id_time, fill_time, receipt_revision, restored_revisions, time_floors }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use folkring_wire::codec::{decode_value, encode_value};

    #[test]
    fn horizons_of_format_3_decode_unchanged_and_floors_survive_encoding() {
        let revisions = BTreeSet::from([Revision(4), Revision(5)]);
        let stored = encode_value(&(1_u64, 2_u64, Revision(3), &revisions, 6_u64));
        let (mut horizons, next_value): (Horizons, u64) = decode_value(&stored);
        assert_eq!((horizons.fill_time, &horizons.restored_revisions, next_value), (2, &revisions, 6));

        horizons.time_floors.add_floor(Revision(10), 900);
        horizons.time_floors.add_floor(Revision(20), 300);
        let decoded: Horizons = decode_value(&encode_value(&horizons));
        assert_eq!(decoded.restored_revisions, revisions);
        let compute_time =
            |(revision, time)| decoded.time_floors.compute_retention_time(Revision(revision), time);
        assert_eq!([(10, 7), (11, 7), (21, 7), (21, 901)].map(compute_time), [7, 900, 900, 901]);
    }

    #[test]
    fn floors_end_no_epoch_for_a_reader_of_format_3() {
        let (mut horizons, floor_time) = (Horizons::default(), 1_900_000_000_000);
        horizons.time_floors.add_floor(Revision(10), floor_time);
        let (_, _, _, restored_revisions): (u64, u64, Revision, _) = decode_value(&encode_value(&horizons));
        let decoded = Horizons { restored_revisions, ..Horizons::default() };
        for revision in [10, 11, floor_time + 1].map(Revision) {
            assert_eq!(decoded.find_receipt_position(revision), revision);
        }
        assert!(decoded.list_time_boundaries().iter().all(|&boundary| boundary >= 1 << 52));
    }
}
