//! Random requests on a small, contended book: mostly valid ones, and every kind of invalid one.

use folkring_book::{
    CompactString, Edit, Good, Leg, MemberId, Offer, OfferId, OfferStatus, OfferTerms, Operation, Proposal,
    Put, Reopen, RequestId, Revision, StateEdit, UnixMillis, VersionCheck, Want, Wants, WriteRequest,
};
use folkring_gateway::ReadRequest;
use folkring_wire::query::{FillSelection, OfferSelection, Order, Scan, ScanTable};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::{Clients, Cluster, Random, committed_log::CommittedLog};

const GOOD_COUNT: u32 = 3;
/// Random requests leave the offers of higher member ids alone, so that scenarios can use those.
pub(crate) const MEMBER_COUNT: u64 = 16;

pub struct Workload {
    random: Random,
    request_count: u64,
    /// With a value, which the simulation keeps at the true time, every new id is a UUIDv7.
    pub id_time_ms: Option<UnixMillis>,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        Self { random: Random::seed_from_u64(seed), request_count: 0, id_time_ms: None }
    }

    /// Returns terms that accept every good at par, so that any offers of distinct members form a loop.
    pub fn create_terms(member_id: MemberId, quantity: u64) -> OfferTerms {
        OfferTerms { member_id, quantity, wants: create_wants(1), ..OfferTerms::default() }
    }

    /// Returns a loop of `offers` in which every leg gives `quantity`.
    pub fn create_proposal(offers: &[Offer], quantity: u64) -> Proposal {
        let givers = offers.last().into_iter().chain(offers);
        let legs = offers.iter().zip(givers).map(|(offer, giver)| Leg {
            offer_id: offer.offer_id,
            version: offer.version,
            quantity,
            want_index: giver.give_good.0,
        });
        Proposal { legs: legs.collect(), ..Proposal::default() }
    }

    /// Returns a request with a new id, which never expires unless `id_time_ms` is set.
    pub fn create_request(&mut self, operation: Operation) -> WriteRequest {
        self.request_count += 1;
        let subject = format!("subject-{}", self.request_count % 3).into();
        WriteRequest {
            subject,
            request_id: match self.id_time_ms {
                Some(time_ms) => self.generate_timed_id(time_ms),
                None => format!("request-{}", self.request_count).as_str().into(),
            },
            operation,
        }
    }

    fn generate_timed_id(&mut self, time_ms: UnixMillis) -> RequestId {
        uuid::Builder::from_unix_timestamp_millis(time_ms, &self.random.random()).into_uuid().into()
    }

    pub fn submit_random_request(&mut self, cluster: &mut Cluster, clients: &mut Clients) {
        let recent_count = if self.random.random() { 4 } else { usize::MAX };
        let candidates = &clients.requests[clients.requests.len().saturating_sub(recent_count)..];
        let earlier = candidates.choose(&mut self.random).map(|state| state.request.clone());
        let request = match (self.random.random_range(0..100), earlier) {
            (0..12, earlier) => {
                let request = self.generate_read(&cluster.log, earlier);
                clients.submit_read(cluster, request, None);
                return;
            }
            (12..20, Some(earlier)) => earlier,
            (20..23, Some(earlier)) => {
                let operation = match earlier.operation.member_id() {
                    Some(member_id) => {
                        Operation::Post(Self::create_terms(member_id, self.random.random_range(100..1000)))
                    }
                    None => self.generate_proposal(&cluster.log),
                };
                WriteRequest { operation, ..earlier }
            }
            _ => self.generate_write(cluster),
        };
        clients.submit_write(cluster, &request, None);
    }

    pub fn generate_write(&mut self, cluster: &Cluster) -> WriteRequest {
        let operation = self.generate_operation(&cluster.log, cluster.get_true_time());
        let mut request = self.create_request(operation);
        if self.random.random_bool(0.7) {
            let skew_ms =
                if self.random.random_bool(0.1) { self.random.random_range(-20_000..20_000) } else { 0 };
            let time_ms = cluster.get_true_time().saturating_add_signed(skew_ms);
            request.request_id = self.generate_timed_id(time_ms);
        }
        request
    }

    fn generate_operation(&mut self, log: &CommittedLog, now_ms: UnixMillis) -> Operation {
        let offer = self.select_offer(log);
        let member_id =
            if self.random.random_bool(0.02) { self.generate_member_id() } else { offer.member_id };
        let offer_id = offer.offer_id;
        match self.random.random_range(0..100) {
            0..10 => Operation::Edit { member_id, offer_id, edit: self.generate_edit(&offer, now_ms) },
            10..18 => Operation::Fill { member_id, offer_id, quantity: self.random.random_range(1..12) },
            18..20 => Operation::ReopenableCancel { member_id, offer_id },
            20..25 => Operation::Cancel { member_id, offer_id },
            25..27 => Operation::CancelAll { member_id },
            27..75 if log.offers.len() >= 6 => self.generate_proposal(log),
            75..87 => Operation::Put(Box::new(self.generate_put(offer, now_ms))),
            _ => Operation::Post(OfferTerms {
                give_good: Good(self.random.random_range(0..GOOD_COUNT)),
                lot_size: self.generate_optional(0.05, 2..3).unwrap_or(0),
                minimum_fill: self.generate_optional(0.05, 2..6).unwrap_or(0),
                expires_at: self.generate_optional(0.15, now_ms..now_ms + 4_000),
                client_reference: format!("reference-{}", self.request_count).into(),
                ..Self::create_terms(self.generate_member_id(), self.random.random_range(1..40))
            }),
        }
    }

    /// There are few keys and few distinct terms, so that every result is frequent.
    fn generate_put(&mut self, offer: Offer, now_ms: UnixMillis) -> Put {
        let (mut member_id, mut offer_key) = self.generate_key();
        let mut give_good = Good(member_id.0 as u32 % GOOD_COUNT);
        let is_adoption = self.random.random_bool(0.2);
        if is_adoption && self.random.random_bool(0.9) {
            (member_id, give_good) = (offer.member_id, offer.give_good);
            offer_key = format!("adopted-{}", self.random.random_range(0..4)).into();
        }
        let terms = OfferTerms {
            give_good: if self.random.random_bool(0.03) { offer.give_good } else { give_good },
            wants: create_wants(self.generate_optional(0.2, 1..3).unwrap_or(1)),
            expires_at: self.generate_optional(0.15, now_ms.saturating_sub(200)..now_ms + 1_000),
            client_reference: if self.random.random_bool(0.8) { offer_key.clone() } else { "other".into() },
            ..Self::create_terms(member_id, self.generate_optional(0.4, 1..12).unwrap_or(6))
        };
        Put {
            offer_key,
            terms,
            reopen: [Reopen::Never, Reopen::UnlessCancelled, Reopen::Always][self.random.random_range(0..3)],
            quantity_is_remaining: self.random.random(),
            create_only: self.random.random_bool(0.15),
            adopt_offer_id: is_adoption.then_some(offer.offer_id),
            dry_run: self.random.random_bool(0.08),
        }
    }

    fn generate_key(&mut self) -> (MemberId, CompactString) {
        let index = if self.random.random() { 0 } else { self.random.random_range(0..12) };
        (MemberId(1 + index % 4), format!("key-{}", index / 4).into())
    }

    fn generate_edit(&mut self, offer: &Offer, now_ms: UnixMillis) -> Edit {
        let state = StateEdit {
            expected_version: self.random.random_bool(0.3).then_some(offer.version),
            quantity: self.generate_optional(0.8, 1..60),
            lot_size: self.generate_optional(0.1, 0..3),
            minimum_fill: self.generate_optional(0.1, 0..4),
            expires_at: self
                .random
                .random_bool(0.15)
                .then(|| self.generate_optional(0.5, now_ms..now_ms + 4_000)),
        };
        Edit {
            state,
            wants: self.generate_optional(0.3, 1..4).map(create_wants),
            client_reference: self.generate_optional(0.2, 0..1000).map(|number| number.to_string().into()),
        }
    }

    fn generate_proposal(&mut self, log: &CommittedLog) -> Operation {
        let leg_count = if self.random.random_bool(0.7) { 3 } else { self.random.random_range(4..=8) };
        let mut offers: Vec<Offer> = Vec::new();
        while offers.len() < leg_count {
            let offer = self.select_offer(log);
            if offers.iter().all(|other| other.member_id != offer.member_id) || self.random.random_bool(0.02)
            {
                offers.push(offer);
            }
        }
        let mut proposal = Self::create_proposal(&offers, self.random.random_range(1..5));
        proposal.legs[0].quantity += u64::from(self.random.random_bool(0.05));
        proposal.legs[1].want_index += u32::from(self.random.random_bool(0.02));
        proposal.dry_run = self.random.random_bool(0.03);
        if self.random.random_bool(0.4) {
            proposal.version_check = VersionCheck::SameTerms;
        }
        Operation::Propose(proposal)
    }

    /// Usually the current version of an open offer; otherwise an old, closed or not yet existing one.
    fn select_offer(&mut self, log: &CommittedLog) -> Offer {
        let future_revision = Revision(log.get_last_revision().0 + self.random.random_range(1..4));
        let kind = self.random.random_range(0..100);
        let is_eligible = |versions: &&Vec<Offer>| {
            let current = &versions[versions.len() - 1];
            current.member_id.0 <= MEMBER_COUNT && (kind < 3 || current.status == OfferStatus::Open)
        };
        let candidates: Vec<_> =
            log.offers.values().rev().filter(is_eligible).take(if kind < 30 { 200 } else { 12 }).collect();
        match (kind, candidates.choose(&mut self.random)) {
            (3, _) | (_, None) => {
                let member_id = self.generate_member_id();
                let offer_id = OfferId::new(future_revision, member_id.slot());
                Offer { offer_id, version: future_revision, member_id, ..Offer::default() }
            }
            (4, Some(versions)) => Offer { version: future_revision, ..versions[0].clone() },
            (0..10, Some(versions)) => versions[self.random.random_range(0..versions.len())].clone(),
            (_, Some(versions)) => versions[versions.len() - 1].clone(),
        }
    }

    fn generate_read(&mut self, log: &CommittedLog, earlier: Option<WriteRequest>) -> ReadRequest {
        let old_revision = Revision(self.random.random_range(0..=log.get_last_revision().0 + 1));
        let revision = self.random.random_bool(0.4).then_some(old_revision);
        let limit = self.random.random_range(2..40);
        let order = if limit % 2 == 0 { Order::OldestFirst } else { Order::NewestFirst };
        let table = match (self.random.random_range(0..12), earlier) {
            (0, _) if revision.is_none() && self.random.random() => ScanTable::OfferColumns,
            (0, _) => ScanTable::Offers,
            (1, _) => ScanTable::MemberOffers(OfferSelection {
                is_closed_in_slot: false,
                member_id: self.generate_member_id(),
                order,
                includes_closed: limit % 4 < 2,
            }),
            (2, _) => ScanTable::MemberFills(FillSelection { order, ..self.generate_member_id().into() }),
            (3, _) => {
                return ReadRequest::Receipts {
                    after_revision: old_revision,
                    limit,
                    includes_owner_fills: true,
                };
            }
            (4, _) => return ReadRequest::Revision,
            (11, _) => {
                let (member_id, offer_key) = self.generate_key();
                return ReadRequest::Key { member_id, offer_key };
            }
            (5..9, Some(WriteRequest { subject, request_id, operation: Operation::Propose(_) })) => {
                return ReadRequest::Proposal { subject, proposal_id: request_id };
            }
            _ => {
                let mut offer_ids = log.offers.keys().copied().sample(&mut self.random, 2);
                offer_ids.extend((0..3).map(|_| self.select_offer(log).offer_id));
                return ReadRequest::Offers { offer_ids, revision };
            }
        };
        ReadRequest::Scan { scan: Scan::new(table, limit), revision }
    }

    fn generate_member_id(&mut self) -> MemberId {
        MemberId(self.random.random_range(1..=MEMBER_COUNT))
    }

    fn generate_optional(&mut self, probability: f64, range: std::ops::Range<u64>) -> Option<u64> {
        self.random.random_bool(probability).then(|| self.random.random_range(range))
    }
}

/// The index of each want equals its good.
fn create_wants(limit_give: u64) -> Wants {
    (0..GOOD_COUNT).map(|good| Want { good: Good(good), limit_give, limit_receive: 1 }).collect()
}
