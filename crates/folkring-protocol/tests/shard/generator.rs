//! Generates a valid committed log, and records what reads of it must return.

use std::collections::{BTreeMap, BTreeSet};

use folkring_book::store::StoredOffer;
use folkring_book::*;
use folkring_wire::batch::*;
use folkring_wire::codec::encode_value;
use folkring_wire::validation::StoredResult;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(Clone, Default)]
pub struct Model {
    pub versions: BTreeMap<OfferId, Vec<StoredOffer>>,
    pub results: Vec<(RequestKey, StoredResult)>,
    pub fills: Vec<MemberFill>,
}

#[derive(Clone)]
pub struct Generator {
    pub random: ChaCha8Rng,
    pub position: Position,
    pub log_time: UnixMillis,
    pub member_count: u64,
    pub post_share: f64,
    pub permanent_id_share: f64,
    pub id_time_offset_s: u64,
    pub reference_length: usize,
    /// The want counts of consecutive revisions.
    pub want_counts: Vec<u32>,
    pub expires_at: Option<UnixMillis>,
    pub open_offers: Vec<StoredOffer>,
    /// `None` in benchmarks.
    pub model: Option<Model>,
    transactions: TransactionWriter,
}

fn to_change(previous_version: Revision, offer: &StoredOffer, fill_quantity: u64) -> Change {
    let OfferState { quantity, filled_quantity, status, .. } = offer.state;
    Change { offer_id: offer.offer_id, previous_version, quantity, filled_quantity, fill_quantity, status }
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            position: Position::default(),
            log_time: 1_800_000_000_000,
            member_count: 40,
            post_share: 0.4,
            permanent_id_share: 0.3,
            id_time_offset_s: 0,
            reference_length: 12,
            want_counts: vec![1, 1, 20, 1, 1, 1, 2, 1, 1, 5, 1],
            expires_at: None,
            open_offers: Vec::new(),
            model: Some(Model::default()),
            transactions: TransactionWriter::default(),
        }
    }

    pub fn generate_batch(&mut self, transaction_count: usize, control: Option<Control>) -> CommittedBatch {
        let previous = self.position;
        for _ in 0..transaction_count {
            self.position.revision.0 += 1;
            if self.open_offers.len() < 10 || self.random.random_bool(self.post_share) {
                self.generate_post();
                continue;
            }
            match self.random.random_range(0..15) {
                0..5 => {
                    let quantity = Some(self.random.random_range(1..20));
                    self.generate_update(StateOperation::Edit(StateEdit {
                        quantity,
                        ..StateEdit::default()
                    }));
                }
                5..7 => self.generate_update(StateOperation::OwnerFill { quantity: 1 }),
                7..10 => self.generate_update(StateOperation::Cancel),
                _ => self.generate_loop(),
            }
        }
        (self.position.index, self.position.hash) = (previous.index + 1, self.random.random());
        let transactions = self.transactions.take_bytes();
        CommittedBatch { previous, position: self.position, log_time: self.log_time, control, transactions }
    }

    pub fn generate_key(&mut self, slot: Slot) -> RequestKey {
        let time_s = (!self.random.random_bool(self.permanent_id_share))
            .then_some(self.log_time / 1000 + self.id_time_offset_s);
        RequestKey { high: self.random.random(), low: self.random.random(), slot, time_s }
    }

    fn log_transaction(&mut self, slot: Slot, changes: &[Change], detail: Detail, effect: Effect) {
        let (key, body_hash, revision) =
            (self.generate_key(slot), self.random.random(), self.position.revision);
        let request = Some(RequestDigest { key, body_hash }.into());
        let transaction = Transaction { revision, request, changes: changes.into(), detail };
        self.transactions.append_transaction(&transaction, self.log_time / 1000);
        if let Some(model) = &mut self.model {
            model.results.push((key, StoredResult { body_hash, revision, result: Ok(effect) }));
        }
    }

    /// Without `detail`, logs the offer's terms.
    fn log_trader_write(&mut self, previous_version: Revision, offer: StoredOffer, detail: Option<Detail>) {
        // A log of storage format 4 has wants in their plain form, which its replicas and backups must keep.
        let is_plain = self.model.is_some() && self.position.revision.0.is_multiple_of(2);
        let wants = &if is_plain { encode_value(&offer.wants[..]) } else { encode_value(&offer.wants) };
        let identity = &encode_value(&offer.identity);
        let OfferState { lot_size, minimum_fill, expires_at, .. } = offer.state;
        let detail = detail.unwrap_or(Detail::Terms(LoggedTerms {
            lot_size,
            minimum_fill,
            expires_at,
            identity,
            wants,
        }));
        let change = to_change(previous_version, &offer, (detail == Detail::OwnerFill).into());
        self.log_transaction(offer.offer_id.slot(), &[change], detail, Effect::Offer(offer.into_offer()));
    }

    fn record_version(&mut self, offer: &StoredOffer) {
        if let Some(model) = &mut self.model {
            model.versions.entry(offer.offer_id).or_default().push(offer.clone());
        }
        self.open_offers.extend(offer.state.is_open().then(|| offer.clone()));
    }

    fn record_fills(&mut self, fills: impl IntoIterator<Item = MemberFill>) {
        if let Some(model) = &mut self.model {
            model.fills.extend(fills);
        }
    }

    fn generate_post(&mut self) {
        let (revision, random) = (self.position.revision, &mut self.random);
        let member_id = MemberId(random.random_range(0..self.member_count));
        let [good, give_good] = [(); 2].map(|()| Good(random.random_range(0..10_000)));
        let [limit_give, limit_receive] = [(); 2].map(|()| random.random_range(1..100_000));
        let offer = StoredOffer {
            offer_id: OfferId::new(revision, member_id.slot()),
            state: OfferState {
                version: revision,
                terms_version: revision,
                quantity: random.random_range(1..8),
                expires_at: self.expires_at,
                ..OfferState::default()
            },
            identity: OfferIdentity {
                offer_key: Default::default(),
                member_id,
                give_good,
                client_reference: "r".repeat(self.reference_length).into(),
            },
            wants: (0..self.want_counts[revision.0 as usize % self.want_counts.len()])
                .map(|index| Want {
                    good: Good((good.0 + 7_919 * index) % 10_000),
                    limit_give,
                    limit_receive,
                })
                .collect(),
        };
        self.record_version(&offer);
        self.log_trader_write(Revision(0), offer, None);
    }

    /// Removes the open offer at `index`, and returns its version and the offer after `operation`.
    fn take_changed_offer(&mut self, index: usize, operation: StateOperation) -> (Revision, StoredOffer) {
        let mut offer = self.open_offers.swap_remove(index);
        let previous_version = offer.state.version;
        offer.state = offer.state.apply_operation(&operation, self.position.revision, 0).unwrap().unwrap();
        (previous_version, offer)
    }

    fn generate_update(&mut self, operation: StateOperation) {
        let index = self.random.random_range(0..self.open_offers.len());
        let (version, offer) = self.take_changed_offer(index, operation);
        self.record_version(&offer);
        let (offer_id, &OfferIdentity { member_id, give_good, .. }) = (offer.offer_id, &offer.identity);
        let detail = match operation {
            StateOperation::OwnerFill { quantity } => {
                let fill = Fill {
                    offer_id,
                    version,
                    member_id,
                    give_good,
                    give_quantity: quantity,
                    ..Fill::default()
                };
                let (revision, committed_at) = (self.position.revision, self.log_time);
                self.record_fills([MemberFill {
                    fill,
                    revision,
                    proposal_id: None,
                    committed_at,
                    neighbours: None,
                }]);
                Some(Detail::OwnerFill)
            }
            StateOperation::Cancel => Some(Detail::Cancel { offer_id, is_reopenable: false, is_late: false }),
            _ => None,
        };
        self.log_trader_write(version, offer, detail);
    }

    fn generate_loop(&mut self) {
        let mut indexes_by_member = BTreeMap::new();
        for _ in 0..self.random.random_range(3..8) {
            let index = self.random.random_range(0..self.open_offers.len());
            indexes_by_member.insert(self.open_offers[index].identity.member_id, index);
        }
        let indexes: BTreeSet<_> = indexes_by_member.into_values().collect();
        let spent: Vec<_> = indexes
            .into_iter()
            .rev()
            .map(|index| self.take_changed_offer(index, StateOperation::OwnerFill { quantity: 1 }))
            .collect();
        spent.iter().for_each(|(_, offer)| self.record_version(offer));
        let changes: Vec<_> = spent.iter().map(|(version, offer)| to_change(*version, offer, 1)).collect();
        let legs = spent
            .iter()
            .map(|(_, offer)| &offer.identity)
            .map(|identity| LoopLeg { member_id: identity.member_id, give_good: identity.give_good });
        let prefix =
            if self.position.revision.0.is_multiple_of(4) { "text" } else { "01a3185c-5000-7123-8456-" };
        let proposal_id = RequestId::from(format!("{prefix}{:012x}", self.position.revision.0).as_str());
        let body = LoopBody { proposal_id, solver: "fleet-100".into(), legs: legs.collect() };
        let detail = Detail::Loop { body: &encode_value(&body) };
        let spends = changes.iter().map(Change::to_spend);
        let receipt = body.into_receipt(self.position.revision, self.log_time, spends);
        self.record_fills(receipt.list_member_fills());
        let slot = Slot::from_hash(self.random.random());
        self.log_transaction(slot, &changes, detail, Effect::Receipt(receipt));
    }
}
