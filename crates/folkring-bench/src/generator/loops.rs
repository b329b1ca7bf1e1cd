//! Builds loops that are valid in a replica and contain the hot and recent legs that the workload prescribes.
//!
//! A loop is a chain of direct offers, the hot ones first, followed by one or more sell and buy pairs that
//! return to the first hub (see [`super::market`]).

use folkring_checker::event::Leg;
use rand::RngExt;
use smallvec::SmallVec;

use super::market::{LOT_QUANTITY, Market, Shape};
use super::replica::{OfferEntry, Replica};
use crate::workload::{Random, ZipfIndex};

pub(crate) type Legs = SmallVec<[Leg; 8]>;

/// Bounds on rejection sampling. They are only reached when the replica is nearly empty.
const MAX_LOOP_DRAWS: usize = 32;
const MAX_OFFER_DRAWS: usize = 32;
const MAX_GOOD_DRAWS: usize = 1024;

/// What a loop must contain.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LoopSpecification {
    pub leg_count: usize,
    pub hot_leg_count: usize,
    pub has_recent_leg: bool,
    /// The leg that a herd copy shares with the first proposal of its group.
    pub shared_leg: Option<SharedLeg>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct SharedLeg {
    entry: OfferEntry,
    hot_rank: Option<u32>,
}

#[derive(Clone, Debug)]
pub(crate) struct Cycle {
    entries: SmallVec<[OfferEntry; 8]>,
    /// The first hot leg, else the recent leg, else the first leg.
    pub shared_leg: SharedLeg,
    pub best_hot_rank: Option<u32>,
    pub has_recent_leg: bool,
}

impl Cycle {
    pub fn get_max_lots(&self) -> u64 {
        self.entries.iter().map(|entry| entry.remaining_lots).min().unwrap_or(0).into()
    }

    pub fn to_legs(&self, lots: u64, want_index: u32) -> Legs {
        let quantity = lots * LOT_QUANTITY;
        let entries = self.entries.iter();
        entries
            .map(|entry| Leg { offer_id: entry.offer_id, version: entry.version, quantity, want_index })
            .collect()
    }

    /// Returns legs with one of the four defects of `invalid_share`. The cycle must have at least 4 legs.
    pub fn to_invalid_legs(&self, want_index: u32, random: &mut Random) -> Legs {
        let mut legs = self.to_legs(1, want_index);
        let last_index = legs.len() - 1;
        match random.random_range(0..4) {
            // The second leg receives 0.5 per unit given, and every limit is at least 0.8.
            0 => legs[0].quantity /= 2,
            1 => legs = self.to_legs(self.get_max_lots() + 1, want_index),
            2 => legs[last_index] = legs[0],
            // The last leg requests a non-hub good that only the leg before it gives.
            _ => drop(legs.remove(last_index - 1)),
        }
        legs
    }
}

pub(crate) struct LoopBuilder<'a> {
    pub market: &'a Market,
    pub replica: &'a Replica,
    pub hot_ranks: &'a ZipfIndex,
    pub random: &'a mut Random,
}

impl LoopBuilder<'_> {
    /// Omits hot or recent legs that the replica cannot supply. Returns `None` if it finds no loop at all.
    pub fn build_cycle(&mut self, mut specification: LoopSpecification) -> Option<Cycle> {
        (0..MAX_LOOP_DRAWS).find_map(|draw_count| {
            if draw_count == MAX_LOOP_DRAWS / 2 {
                specification.shared_leg = None;
            }
            self.draw_cycle(specification).filter(|cycle| has_distinct_members(&cycle.entries))
        })
    }

    fn draw_cycle(&mut self, specification: LoopSpecification) -> Option<Cycle> {
        let LoopSpecification { leg_count, shared_leg, .. } = specification;
        let hot_legs = self.draw_hot_legs(specification.hot_leg_count.min(leg_count / 2), shared_leg);
        let shapes = self.draw_shapes(leg_count, &hot_legs);
        let mut entries = [None; 8];
        entries.iter_mut().zip(&hot_legs).for_each(|(entry, leg)| *entry = Some(leg.entry));

        let non_hot_shapes = &shapes[hot_legs.len()..];
        let fixed_leg = match shared_leg {
            Some(SharedLeg { entry, hot_rank: None }) => {
                Some((non_hot_shapes.iter().position(|&shape| shape == entry.pair.get_shape())?, entry))
            }
            _ if specification.has_recent_leg => self.draw_recent_leg(non_hot_shapes),
            _ => None,
        };
        if let Some((index, entry)) = fixed_leg {
            entries[hot_legs.len() + index] = Some(entry);
        }
        let entries = self.fill_entries(&shapes, entries)?;
        let first_non_hot = SharedLeg { entry: fixed_leg.map_or(entries[0], |leg| leg.1), hot_rank: None };
        Some(Cycle {
            entries,
            shared_leg: hot_legs.first().copied().unwrap_or(first_non_hot),
            best_hot_rank: hot_legs.iter().filter_map(|leg| leg.hot_rank).min(),
            has_recent_leg: specification.has_recent_leg && fixed_leg.is_some(),
        })
    }

    fn draw_hot_legs(&mut self, count: usize, shared_leg: Option<SharedLeg>) -> SmallVec<[SharedLeg; 3]> {
        let mut legs: SmallVec<[SharedLeg; 3]> =
            shared_leg.filter(|leg| leg.hot_rank.is_some()).into_iter().collect();
        for _ in 0..MAX_OFFER_DRAWS {
            if legs.len() >= count {
                break;
            }
            let rank = self.hot_ranks.draw_index(self.random);
            if legs.last().is_none_or(|leg| leg.entry.pair != Market::get_hot_pair(rank))
                && legs.iter().all(|leg| leg.hot_rank != Some(rank))
                && let Some(entry) = self.replica.get_hot_offer(rank)
            {
                legs.push(SharedLeg { entry, hot_rank: Some(rank) });
            }
        }
        legs
    }

    fn draw_shapes(&mut self, leg_count: usize, hot_legs: &[SharedLeg]) -> SmallVec<[Shape; 8]> {
        let first_hub = match hot_legs.first().map(|leg| leg.entry.pair.get_shape()) {
            Some(Shape::Direct { want_hub }) => want_hub,
            _ => self.random.random_range(0..2),
        };
        let direct_count = hot_legs.len() + (leg_count - hot_legs.len()) % 2;
        let mut shapes = SmallVec::new();
        let mut hub = first_hub;
        for _ in 0..direct_count {
            shapes.push(Shape::Direct { want_hub: hub });
            hub = 1 - hub;
        }
        while shapes.len() < leg_count {
            shapes.push(Shape::Sell { want_hub: hub });
            hub = if shapes.len() + 1 == leg_count { first_hub } else { self.random.random_range(0..2) };
            shapes.push(Shape::Buy { give_hub: hub });
        }
        shapes
    }

    /// Draws a recent offer for one of `shapes`, such that the other half of its pair exists.
    fn draw_recent_leg(&mut self, shapes: &[Shape]) -> Option<(usize, OfferEntry)> {
        (0..MAX_OFFER_DRAWS).find_map(|_| {
            let index = self.random.random_range(0..shapes.len());
            let entry = self.replica.draw_recent_offer(shapes[index], self.random)?;
            let counterpart = match shapes[index] {
                Shape::Direct { .. } => return Some((index, entry)),
                Shape::Sell { .. } => shapes[index + 1],
                Shape::Buy { .. } => shapes[index - 1],
            };
            self.has_offers(counterpart, entry.pair.get_good()).then_some((index, entry))
        })
    }

    fn has_offers(&self, shape: Shape, good: u32) -> bool {
        !self.replica.get_offers(shape.with_good(good)).is_empty()
    }

    fn fill_entries(
        &mut self,
        shapes: &[Shape],
        fixed: [Option<OfferEntry>; 8],
    ) -> Option<SmallVec<[OfferEntry; 8]>> {
        let replica = self.replica;
        let mut entries = SmallVec::<[&OfferEntry; 8]>::new();
        let mut good = 0;
        for (index, &shape) in shapes.iter().enumerate() {
            if matches!(shape, Shape::Sell { .. }) {
                good = match fixed[index].or(fixed[index + 1]) {
                    Some(entry) => entry.pair.get_good(),
                    None => self.draw_traded_good(shape, shapes[index + 1])?,
                };
            }
            entries.push(
                fixed[index].as_ref().or_else(|| replica.draw_offer(shape.with_good(good), self.random))?,
            );
        }
        // Reading the entries in one loop lets their cache misses overlap.
        let mut entries: SmallVec<[OfferEntry; 8]> = entries.into_iter().copied().collect();
        for index in (0..entries.len()).filter(|&index| fixed[index].is_none()) {
            self.redraw_repeated_member(&mut entries, index);
        }
        Some(entries)
    }

    /// With a few dominant owners, drawing a whole loop again would rarely give distinct members.
    fn redraw_repeated_member(&mut self, entries: &mut [OfferEntry], index: usize) {
        for _ in 0..MAX_OFFER_DRAWS {
            if entries.iter().filter(|entry| entry.member_id == entries[index].member_id).count() == 1 {
                return;
            }
            if let Some(&entry) = self.replica.draw_offer(entries[index].pair, self.random) {
                entries[index] = entry;
            }
        }
    }

    fn draw_traded_good(&mut self, sell: Shape, buy: Shape) -> Option<u32> {
        (0..MAX_GOOD_DRAWS).find_map(|_| {
            let good = self.market.draw_good(self.random);
            (self.has_offers(sell, good) && self.has_offers(buy, good)).then_some(good)
        })
    }
}

fn has_distinct_members(entries: &[OfferEntry]) -> bool {
    (1..entries.len())
        .all(|index| entries[..index].iter().all(|other| other.member_id != entries[index].member_id))
}
