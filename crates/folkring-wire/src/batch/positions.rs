//! Proves that a position which another node names is on this node's log.
//!
//! An index or a revision proves nothing: after sequencers have lost their disks, two logs can use the same numbers
//! for different entries. The hash of a [`Position`] chains all earlier entries, so equal positions have equal logs.

use std::collections::VecDeque;

use super::Position;

/// More than 30 s of the busiest log. A position that is older cannot be proven, and so does not count.
const MAX_POSITION_COUNT: usize = 1 << 16;

/// The positions after the most recent committed entries.
#[derive(Debug, Default)]
pub struct RecentPositions(VecDeque<Position>);

impl RecentPositions {
    /// A `position` that does not follow the last one, such as a snapshot's, replaces all others.
    pub fn push_position(&mut self, position: Position) {
        if self.0.back().is_some_and(|last| last.index + 1 != position.index) {
            self.0.clear();
        } else if self.0.len() == MAX_POSITION_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(position);
    }

    pub fn get_position(&self, index: u64) -> Option<Position> {
        self.0.get(index.checked_sub(self.0.front()?.index)? as usize).copied()
    }

    /// False if `position` is ahead of the log, on a fork of it, or too old.
    pub fn contains(&self, position: Position) -> bool {
        self.get_position(position.index) == Some(position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contains_only_recent_positions_with_the_same_hash() {
        let build_position = |index| Position { index, hash: index * 7, ..Position::default() };
        let (mut positions, last_index) = (RecentPositions::default(), MAX_POSITION_COUNT as u64);
        (0..=last_index).for_each(|index| positions.push_position(build_position(index)));
        let results =
            [0, 1, last_index, last_index + 1].map(|index| positions.contains(build_position(index)));
        assert_eq!(results, [false, true, true, false]);
        assert!(!positions.contains(Position { hash: 1, ..build_position(5) }));

        positions.push_position(build_position(last_index + 2));
        assert!(!positions.contains(build_position(last_index)));
    }
}
