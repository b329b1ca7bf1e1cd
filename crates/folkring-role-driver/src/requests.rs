//! A share of the requests of `folkring.toml`, on an open-loop schedule.

use std::collections::VecDeque;
use std::sync::Arc;

use folkring_book::limits::MIN_LEG_COUNT;
use folkring_book::{
    Commit, Edit, Effect, Leg, MemberId, Offer, OfferId, OfferState, OfferStatus, Operation, Proposal,
    Revision, Slot, WriteRequest,
};
use folkring_wire::NodeId;
use folkring_wire::map::SlotSet;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::run::Driver;
use crate::synthetic_offers::{
    KnownOffer, LOT_QUANTITY, MEMBER_COUNT, build_terms, build_wants, derive_offer,
};

pub const TRADER_SUBJECT: &str = "bench-traders";
pub const SOLVER_SUBJECT: &str = "bench-fleet-100";
/// At scale 1.
pub const TRANSACTIONS_PER_S: f64 = 34_000.0;
const LEG_COUNT_PERCENTS: [u32; 6] = [25, 22, 18, 15, 11, 9];
/// Four fifths of the synthetic offers were posted within this many revisions.
const RECENT_REVISION_COUNT: u64 = 500_000;
const MAX_OFFER_DRAW_COUNT: usize = 100;
const REMEMBERED_LOOP_COUNT: usize = 256;

#[derive(Clone, Copy, Default)]
pub enum Load {
    #[default]
    Idle,
    /// Only posts to the stored shards.
    InitialBook {
        posts_per_s: f64,
    },
    Workload {
        scale: f64,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Post,
    Edit,
    Fill,
    Cancel,
    Loop,
    /// A loop and a copy of it under another id, which loses at the certifier.
    ContestedLoop,
    /// Rejected after its validation.
    StaleLoop,
    /// Rejected by the stale filter, which a hosted gateway lacks.
    FilteredLoop,
}

/// Per second at scale 1. With the copies, the sum is 85,000.
const RATES: [(Kind, u32); 8] = [
    (Kind::Post, 12_500),
    (Kind::Edit, 6_250),
    (Kind::Fill, 2_500),
    (Kind::Cancel, 3_750),
    (Kind::Loop, 4_500),
    (Kind::ContestedLoop, 4_500),
    (Kind::StaleLoop, 4_500),
    (Kind::FilteredLoop, 42_000),
];

pub struct RequestGenerator {
    driver: Arc<Driver>,
    random: SmallRng,
    rates: &'static [(Kind, u32)],
    /// Of the cluster's requests.
    share: f64,
    next_request_us: u64,
    pending_copy: Option<Operation>,
    /// The newest revision in a result.
    revision: Revision,
    stored_slots: SlotSet,
    /// The offers of the current operation, in leg order.
    offers: Vec<KnownOffer>,
    cleared_loops: VecDeque<Vec<Leg>>,
}

impl RequestGenerator {
    pub fn new(driver: Arc<Driver>, node_id: NodeId, share: f64) -> Self {
        let layout = &driver.layout;
        let owners = (0..).map(Slot).zip(&layout.map.slot_owners);
        Self {
            random: SmallRng::seed_from_u64(node_id.0.into()),
            rates: &RATES[..RATES.len() - usize::from(layout.find_target(node_id).is_none())],
            share,
            next_request_us: driver.clock.read_us(),
            pending_copy: None,
            revision: Revision(0),
            stored_slots: owners
                .filter(|(_, owner)| layout.stored_shards.contains(owner))
                .map(|(slot, _)| slot)
                .collect(),
            offers: Vec::new(),
            cleared_loops: VecDeque::new(),
            driver,
        }
    }

    /// Calls `submit` for up to `max_count` due operations and their copies. Its arguments are the scheduled time, which
    /// is unique and serves as a ticket, the request, and the offers that the request names.
    pub fn generate_due_requests(
        &mut self,
        max_count: usize,
        mut submit: impl FnMut(u64, WriteRequest, &[KnownOffer]),
    ) {
        let (now_us, load) = (self.driver.clock.read_us(), *self.driver.load.read());
        let cluster_rate = match load {
            Load::Idle => return self.next_request_us = now_us,
            Load::InitialBook { posts_per_s } => posts_per_s,
            Load::Workload { scale } => {
                scale * self.rates.iter().map(|&(_, rate)| f64::from(rate)).sum::<f64>()
            }
        };
        let mean_interval_us = (1e6 / (self.share * cluster_rate)) as u64;
        for _ in 0..max_count {
            if self.next_request_us > now_us {
                break;
            }
            let operation = match load {
                Load::InitialBook { .. } => self.generate_initial_post(),
                _ => self.generate_operation(),
            };
            for (ticket, operation) in
                (self.next_request_us..).zip([operation].into_iter().chain(self.pending_copy.take()))
            {
                let subject = if operation.member_id().is_some() { TRADER_SUBJECT } else { SOLVER_SUBJECT };
                let unix_ms = self.driver.clock.convert_to_unix_ms(now_us);
                let uuid =
                    uuid::Builder::from_unix_timestamp_millis(unix_ms, &self.random.random()).into_uuid();
                submit(
                    ticket,
                    WriteRequest { subject: subject.into(), request_id: uuid.into(), operation },
                    &self.offers,
                );
            }
            self.next_request_us += self.random.random_range(2..=2 * mean_interval_us.max(2) - 2);
        }
    }

    pub fn observe_revision(&mut self, revision: Revision) {
        self.revision = self.revision.max(revision);
    }

    pub fn observe_commit(&mut self, commit: Commit) {
        self.observe_revision(commit.revision);
        match commit.effect {
            Effect::Offer(offer)
                if offer.status == OfferStatus::Open && self.stored_slots.contains(offer.offer_id.slot()) =>
            {
                let Offer { offer_id, member_id, version, quantity, filled_quantity, .. } = offer;
                let state = OfferState {
                    version,
                    terms_version: version,
                    quantity,
                    filled_quantity,
                    ..OfferState::default()
                };
                self.driver.stored_offers.lock().push(KnownOffer { offer_id, member_id, state });
            }
            Effect::Receipt(receipt) if self.rates.len() == RATES.len() => {
                let legs = receipt
                    .fills
                    .iter()
                    .map(|fill| build_leg(fill.offer_id, fill.version, fill.give_quantity));
                self.cleared_loops.push_front(legs.collect());
                self.cleared_loops.truncate(REMEMBERED_LOOP_COUNT);
            }
            _ => {}
        }
    }

    fn draw_member(&mut self) -> MemberId {
        MemberId(self.random.random_range(1..MEMBER_COUNT))
    }

    fn generate_initial_post(&mut self) -> Operation {
        loop {
            let member_id = self.draw_member();
            if self.stored_slots.contains(member_id.slot()) {
                return Operation::Post(build_terms(member_id, self.random.random()));
            }
        }
    }

    fn draw_weighted_index(&mut self, weights: impl Iterator<Item = u32> + Clone) -> usize {
        let remainder = self.random.random_range(0..weights.clone().sum());
        weights
            .scan(remainder, |remainder: &mut u32, weight| {
                remainder.checked_sub(weight).map(|rest| *remainder = rest)
            })
            .count()
    }

    fn generate_operation(&mut self) -> Operation {
        self.offers.clear();
        self.generate_offer_change().unwrap_or_else(|| {
            self.offers.drain(..).for_each(|offer| self.driver.stored_offers.lock().push(offer));
            Operation::Post(build_terms(self.draw_member(), self.random.random()))
        })
    }

    /// Returns `None` if it draws a post, or if too few offers are free.
    fn generate_offer_change(&mut self) -> Option<Operation> {
        let (kind, _) = self.rates[self.draw_weighted_index(self.rates.iter().map(|&(_, rate)| rate))];
        Some(match kind {
            _ if kind == Kind::Post || self.revision == Revision(0) => return None,
            Kind::Edit | Kind::Fill | Kind::Cancel => {
                let KnownOffer { member_id, offer_id, .. } = self.take_offer()?;
                let edit = Edit { wants: Some(build_wants(self.random.random())), ..Edit::default() };
                match kind {
                    Kind::Edit => Operation::Edit { member_id, offer_id, edit },
                    Kind::Fill => Operation::Fill { member_id, offer_id, quantity: LOT_QUANTITY },
                    _ => Operation::Cancel { member_id, offer_id },
                }
            }
            _ => {
                let operation =
                    Operation::Propose(Proposal { legs: self.generate_legs(kind)?, ..Proposal::default() });
                self.pending_copy = (kind == Kind::ContestedLoop).then(|| operation.clone());
                operation
            }
        })
    }

    fn generate_legs(&mut self, kind: Kind) -> Option<Vec<Leg>> {
        if kind == Kind::FilteredLoop
            && let Some(legs) = self.cleared_loops.back()
        {
            return Some(legs.clone());
        }
        let leg_count = MIN_LEG_COUNT + self.draw_weighted_index(LEG_COUNT_PERCENTS.into_iter());
        (0..leg_count).try_for_each(|_| self.take_offer().map(drop))?;
        let mut legs: Vec<_> = (self.offers.iter())
            .map(|offer| build_leg(offer.offer_id, offer.state.version, offer.state.remaining_quantity()))
            .collect();
        let max_quantity = legs.iter().map(|leg| leg.quantity).fold(u64::MAX, u64::min);
        let quantity = if self.random.random_bool(0.8) { max_quantity } else { LOT_QUANTITY };
        legs.iter_mut().for_each(|leg| leg.quantity = quantity);
        if matches!(kind, Kind::StaleLoop | Kind::FilteredLoop) {
            legs[self.random.random_range(0..leg_count)].version.0 -= 1;
        }
        Some(legs)
    }

    /// Returns an offer in a uniformly drawn slot. If every shard is stored, a stall can leave all offers in flight.
    fn take_offer(&mut self) -> Option<KnownOffer> {
        let offer = (0..MAX_OFFER_DRAW_COUNT).find_map(|_| {
            let slot = Slot::from_hash(self.random.random());
            if self.stored_slots.contains(slot) {
                self.take_stored_offer()
            } else {
                self.draw_synthetic_offer(slot)
            }
        })?;
        self.offers.push(offer);
        Some(offer)
    }

    fn take_stored_offer(&mut self) -> Option<KnownOffer> {
        let mut offers = self.driver.stored_offers.lock();
        let offer_count = offers.len();
        (offer_count > 0).then(|| offers.swap_remove(self.random.random_range(0..offer_count)))
    }

    /// Returns `None` if the drawn offer's version is in the future.
    fn draw_synthetic_offer(&mut self, slot: Slot) -> Option<KnownOffer> {
        let max_age = if self.random.random_bool(0.8) { RECENT_REVISION_COUNT } else { u64::MAX };
        let age = self.random.random_range(0..max_age.min(self.revision.0));
        let offer_id = OfferId::new(Revision(self.revision.0 - age), slot);
        let (state, terms) = derive_offer(offer_id);
        (state.version <= self.revision).then_some(KnownOffer { offer_id, member_id: terms.member_id, state })
    }
}

fn build_leg(offer_id: OfferId, version: Revision, quantity: u64) -> Leg {
    Leg { offer_id, version, quantity, want_index: 0 }
}
