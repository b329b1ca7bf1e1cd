//! A serial mock cluster that commits whatever a test tells it to, valid or not, and records the history.

use std::collections::BTreeMap;

use folkring_checker::event::*;

/// The time between two requests.
pub const STEP_US: u64 = 100_000;

#[derive(Default)]
pub struct HistoryBuilder {
    pub events: Vec<Event>,
    pub offers: BTreeMap<u64, OfferState>,
    pub revision: u64,
    time_us: u64,
}

/// An offer of 10 units at a 1:1 limit. The offers of members `3n + 1`, `3n + 2` and `3n + 3` form a loop.
pub fn create_terms(member_id: u64) -> Terms {
    let want = Want { good: ((member_id + 2) % 3) as u32, limit_give: 1, limit_receive: 1 };
    Terms {
        member_id,
        give_good: (member_id % 3) as u32,
        quantity: 10,
        wants: [want].into(),
        ..Terms::default()
    }
}

impl HistoryBuilder {
    /// Posts offers 1 to `offer_count`, each owned by the member with the same id.
    pub fn with_offers(offer_count: u64) -> Self {
        let mut builder = Self::default();
        for member_id in 1..=offer_count {
            builder.commit_operation(Operation::Post(create_terms(member_id)));
        }
        builder
    }

    /// A proposal at the current versions of consecutive offers.
    pub fn create_loop(
        &self,
        first_offer_id: u64,
        quantities: &[u64],
        version_check: VersionCheck,
    ) -> Operation {
        let legs = (first_offer_id..).zip(quantities).map(|(offer_id, &quantity)| Leg {
            offer_id,
            version: self.offers[&offer_id].version,
            quantity,
            want_index: 0,
        });
        Operation::Propose { legs: legs.collect(), version_check }
    }

    /// Applies and acknowledges `operation` under a new request key.
    pub fn commit_operation(&mut self, operation: Operation) -> &mut Attempt {
        let commit = self.apply_operation(&operation);
        self.record_attempt(operation, Outcome::Committed(commit))
    }

    /// Records a response under a new request key, without any effect.
    pub fn record_attempt(&mut self, operation: Operation, outcome: Outcome) -> &mut Attempt {
        let (sent_at_us, received_at_us) = self.advance_clock();
        let request_key = RequestKey::from_scoped_id(0, &sent_at_us.to_le_bytes());
        self.events.push(Event::Attempt(Attempt {
            request_key,
            sent_at_us,
            received_at_us,
            outcome,
            operation,
        }));
        let Some(Event::Attempt(attempt)) = self.events.last_mut() else { unreachable!() };
        attempt
    }

    /// Applies `operation` and publishes it in the feed, without any response.
    pub fn apply_operation(&mut self, operation: &Operation) -> Commit {
        self.revision += 1;
        let mut commit = Commit { revision: self.revision, ..Commit::default() };
        let offer_ids = match *operation {
            Operation::Post(ref terms) => {
                let (offer_id, terms) = (self.offers.len() as u64 + 1, Some(terms.clone()));
                let state =
                    OfferState { offer_id, version: 0, filled_quantity: 0, status: Status::Open, terms };
                self.offers.insert(offer_id, state);
                vec![offer_id]
            }
            Operation::Edit(ref edit) => vec![self.edit_offer(edit)],
            Operation::Fill { offer_id, quantity, .. } => vec![self.fill_offer(offer_id, quantity)],
            Operation::Cancel { offer_id, .. } | Operation::ReopenableCancel { offer_id, .. } => {
                self.cancel_offer(offer_id)
            }
            Operation::Put(_) => unreachable!("a test applies the write that stands for a put"),
            Operation::CancelAll { member_id } | Operation::SuspensionCancel { member_id } => {
                self.cancel_offer(member_id)
            }
            Operation::Propose { ref legs, .. } => {
                let previous_legs = legs.iter().cycle().skip(legs.len() - 1);
                commit.fills = legs
                    .iter()
                    .zip(previous_legs)
                    .map(|(leg, previous)| self.create_fill(leg, previous))
                    .collect();
                legs.iter().map(|leg| self.fill_offer(leg.offer_id, leg.quantity)).collect()
            }
        };
        let (revision, received_at_us) = (self.revision, self.time_us + 1);
        let mut transaction =
            Transaction { subscriber_id: 0, received_at_us, revision, offers: Default::default() };
        for offer_id in offer_ids {
            let state = self.offers.get_mut(&offer_id).unwrap();
            state.version = revision;
            let terms =
                state.terms.clone().filter(|_| matches!(operation, Operation::Post(_) | Operation::Edit(_)));
            transaction.offers.push(OfferState { terms, ..*state });
            if !matches!(operation, Operation::Propose { .. } | Operation::CancelAll { .. }) {
                commit.offer = Some(state.clone());
            }
        }
        self.events.push(Event::Feed(FeedEvent::Transaction(transaction)));
        commit
    }

    /// Records a linearizable snapshot of the current book in one page.
    pub fn record_snapshot(&mut self) -> &mut Read {
        let (sent_at_us, received_at_us) = self.advance_clock();
        self.events.push(Event::Read(Read {
            sent_at_us,
            received_at_us,
            revision: self.revision,
            is_linearizable: true,
            offers: self.offers.values().filter(|state| state.status == Status::Open).cloned().collect(),
            missing_offer_ids: Vec::new(),
            snapshot: Some(SnapshotPage { snapshot_id: sent_at_us, is_last: true }),
        }));
        let Some(Event::Read(read)) = self.events.last_mut() else { unreachable!() };
        read
    }

    fn advance_clock(&mut self) -> (u64, u64) {
        self.time_us += STEP_US;
        (self.time_us - STEP_US, self.time_us - STEP_US + 2)
    }

    fn create_fill(&self, leg: &Leg, previous: &Leg) -> Fill {
        let get_terms = |leg: &Leg| self.offers[&leg.offer_id].terms.as_ref().unwrap();
        Fill {
            offer_id: leg.offer_id,
            version: self.offers[&leg.offer_id].version,
            member_id: get_terms(leg).member_id,
            give_good: get_terms(leg).give_good,
            give_quantity: leg.quantity,
            receive_good: get_terms(previous).give_good,
            receive_quantity: previous.quantity,
        }
    }

    fn edit_offer(&mut self, edit: &Edit) -> u64 {
        let state = self.offers.get_mut(&edit.offer_id).unwrap();
        let terms = state.terms.as_mut().unwrap();
        terms.quantity = edit.quantity.unwrap_or(terms.quantity).max(state.filled_quantity);
        terms.lot_size = edit.lot_size.unwrap_or(terms.lot_size);
        terms.minimum_fill = edit.minimum_fill.unwrap_or(terms.minimum_fill);
        terms.wants = edit.wants.clone().unwrap_or(terms.wants.clone());
        self.fill_offer(edit.offer_id, 0)
    }

    fn fill_offer(&mut self, offer_id: u64, quantity: u64) -> u64 {
        let state = self.offers.get_mut(&offer_id).unwrap();
        state.filled_quantity += quantity;
        if state.filled_quantity >= state.terms.as_ref().unwrap().quantity {
            state.status = Status::Filled;
        }
        offer_id
    }

    fn cancel_offer(&mut self, offer_id: u64) -> Vec<u64> {
        let state = self.offers.get_mut(&offer_id).unwrap();
        if state.status != Status::Open {
            return Vec::new();
        }
        state.status = Status::Cancelled;
        vec![offer_id]
    }
}
