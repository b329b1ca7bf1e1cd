//! Random requests on a few busy offers, with each lookup at a revision of its own.

use folkring_book::{
    OfferId, OfferState, Rejection, RejectionCause, Revision, Slot, StateEdit, StateOperation, StatePut,
    UnixMillis, VersionCheck,
};
use folkring_test_support::candidates::build_request;
use folkring_wire::certification::{CandidateKind, CandidateOffer, CandidateWriter, EncodedTerms};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::book::{Kind, Offer, Request, SerialBook, Terms};

const LIVE_OFFER_COUNT: usize = 20;
/// Above every request id.
const FIRST_KEY: u32 = 1 << 19;

pub struct Generator {
    pub random: ChaCha8Rng,
    pub book: SerialBook,
    pub log_time: UnixMillis,
    /// The revisions that a lookup of the current batch can have.
    pub lookup_revisions: Vec<Revision>,
    pub retry_probability: f64,
    last_id: u32,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        // The distances between offer ids then have every width.
        let mut book = SerialBook::default();
        book.revision = Revision(100 + (1 << (seed % 44)));
        for index in 1..=LIVE_OFFER_COUNT as u64 {
            let version = Revision(index);
            let state = OfferState { version, terms_version: version, quantity: 40, ..OfferState::default() };
            let offer_id = OfferId::new(version, Slot::from_hash(index * 997));
            book.offers.insert(offer_id, vec![Offer { state, terms: Terms::default() }]);
        }
        let (random, lookup_revisions) = (ChaCha8Rng::seed_from_u64(seed), vec![book.revision]);
        Self { random, book, log_time: 1, lookup_revisions, retry_probability: 0.0, last_id: 0 }
    }

    fn draw_option<T>(&mut self, probability: f64, draw: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.random.random_bool(probability).then(|| draw(self))
    }

    fn draw_revision(&mut self) -> Revision {
        *self.lookup_revisions.choose(&mut self.random).unwrap()
    }

    /// Few values, so that a put often has the offer's terms.
    fn draw_field(&mut self) -> Vec<u8> {
        vec![self.random.random_range(0..2); self.random.random_range(0..2) * 20]
    }

    /// Either soon, or so late that a loop is short.
    fn draw_expiry(&mut self) -> UnixMillis {
        self.log_time + [1_000, 12_000].choose(&mut self.random).unwrap() + self.random.random_range(0..4_000)
    }

    fn draw_new_offer(&mut self, slot: Slot, validated_at: Revision) -> CandidateOffer {
        let state = OfferState {
            quantity: *[3, 40, 40, 1 << 52].choose(&mut self.random).unwrap(),
            lot_size: self.draw_option(0.1, |_| 2).unwrap_or(0),
            minimum_fill: self.draw_option(0.1, |_| 2).unwrap_or(0),
            expires_at: self.draw_option(0.3, Self::draw_expiry),
            ..OfferState::default()
        };
        CandidateOffer {
            offer_id: OfferId::new(Revision(0), slot),
            validated_at,
            state,
            operation: StateOperation::Post,
        }
    }

    fn draw_offers(
        &mut self,
        count: usize,
        draw_operation: impl Fn(&mut Self, OfferId, OfferState) -> StateOperation,
    ) -> Vec<CandidateOffer> {
        let offer_ids = Vec::from_iter(self.book.offers.keys().rev().take(LIVE_OFFER_COUNT).copied());
        let offer_ids = Vec::from_iter(offer_ids.sample(&mut self.random, count).copied());
        let look_up_offer = |offer_id: OfferId| {
            let validated_at = self.draw_revision().max(offer_id.post_revision());
            let state = self.book.get_offer(offer_id, validated_at).state;
            CandidateOffer { offer_id, validated_at, state, operation: draw_operation(self, offer_id, state) }
        };
        offer_ids.into_iter().map(look_up_offer).collect()
    }

    fn draw_edit(&mut self, state: OfferState) -> StateOperation {
        StateOperation::Edit(StateEdit {
            expected_version: self.draw_option(0.1, |_| state.version),
            quantity: self.draw_option(0.3, |this| this.random.random_range(1..60)),
            lot_size: self.draw_option(0.05, |this| this.random.random_range(0..3)),
            expires_at: self.draw_option(0.1, |this| this.draw_option(0.5, Self::draw_expiry)),
            ..StateEdit::default()
        })
    }

    /// Most legs name the validated version. The others name an older or a newer one.
    fn draw_loop(&mut self, leg_count: usize, version_check: VersionCheck) -> (Kind, Vec<CandidateOffer>) {
        let offers = self.draw_offers(leg_count, |this, offer_id, state| {
            let revision = this.draw_option(0.1, Self::draw_revision).unwrap_or(state.version);
            let version = this.book.get_offer(offer_id, revision.max(offer_id.post_revision())).state.version;
            StateOperation::Spend { version, version_check, quantity: this.random.random_range(1..=2) }
        });
        (Kind::Loop, offers)
    }

    fn draw_put(&mut self) -> (Kind, Vec<CandidateOffer>) {
        let (key, validated_at) = (FIRST_KEY + self.random.random_range(0..3), self.draw_revision());
        let (terms, mut offer) =
            ([self.draw_field(), self.draw_field()], self.draw_new_offer(Slot(7), validated_at));
        let found = self
            .book
            .find_keyed_offer(key, validated_at)
            .map(|id| (id, self.book.get_offer(id, validated_at)));
        if let Some((offer_id, found)) =
            found.filter(|(_, found)| found.state.is_open() || self.random.random_bool(0.2))
        {
            let OfferState { quantity, lot_size, minimum_fill, expires_at, .. } =
                if self.random.random_bool(0.7) { found.state } else { offer.state };
            let put = StatePut {
                quantity,
                quantity_is_remaining: self.random.random_bool(0.1),
                lot_size,
                minimum_fill,
                expires_at,
                create_only: self.random.random_bool(0.1),
                has_other_body: terms != found.terms,
                is_adoption: false,
            };
            offer = CandidateOffer {
                offer_id,
                validated_at,
                state: found.state,
                operation: StateOperation::Put(put),
            };
        }
        (Kind::Put { key, terms }, vec![offer])
    }

    pub fn draw_request(&mut self) -> Request {
        let (validated_at, mut slot) = (self.draw_revision(), Slot::from_hash(self.random.random()));
        let (kind, offers) = match self.random.random_range(0..100) {
            0..12 => (
                Kind::Post([self.draw_field(), self.draw_field()]),
                vec![self.draw_new_offer(slot, validated_at)],
            ),
            12..14 => {
                let rejection = Rejection::new(RejectionCause::OfferNotFound);
                (Kind::Reject { rejection, is_permanent: self.random.random() }, Vec::new())
            }
            14..45 => self.draw_loop(2, VersionCheck::Exact),
            45..58 => self.draw_loop(3, VersionCheck::SameTerms),
            58..72 => {
                let fields = [0.3, 0.6].map(|probability| self.draw_option(probability, Self::draw_field));
                (Kind::Edit(fields), self.draw_offers(1, |this, _, state| this.draw_edit(state)))
            }
            72..85 => self.draw_put(),
            85..94 => {
                let quantity = self.random.random_range(1..5);
                (Kind::OwnerFill, self.draw_offers(1, |_, _, _| StateOperation::OwnerFill { quantity }))
            }
            94..97 => (Kind::Cancel, self.draw_offers(1, |_, _, _| StateOperation::Cancel)),
            97 => (Kind::CloseOffers, self.draw_offers(2, |_, _, _| StateOperation::Cancel)),
            _ => {
                let offer_count = *[0, 1, LIVE_OFFER_COUNT].choose(&mut self.random).unwrap();
                let offers = self.draw_offers(offer_count, |_, _, _| StateOperation::Expire);
                return Request { id: None, kind: Kind::CloseOffers, offers };
            }
        };
        if let [offer] = &offers[..] {
            slot = offer.offer_id.slot();
        }
        self.last_id += 1;
        Request { id: build_request(self.last_id.into(), slot.0, validated_at), kind, offers }
    }

    /// Returns a copy of an earlier request instead, at times. Its id was absent at its validation.
    pub fn draw_request_or_retry(&mut self, earlier_requests: &[Request]) -> Request {
        let recent_requests = &earlier_requests[earlier_requests.len().saturating_sub(10)..];
        let retry = self
            .draw_option(self.retry_probability, |this| recent_requests.choose(&mut this.random).cloned());
        retry.flatten().unwrap_or_else(|| self.draw_request())
    }

    pub fn append_candidate(&self, writer: &mut CandidateWriter, request: &Request) {
        let get_validated_terms =
            || &self.book.get_offer(request.offers[0].offer_id, request.offers[0].validated_at).terms;
        let kind = match &request.kind {
            Kind::Post([identity, wants]) => CandidateKind::Post { identity, wants },
            Kind::Edit([identity, wants]) => CandidateKind::Edit {
                identity: identity.as_ref().unwrap_or(&get_validated_terms()[0]),
                wants: wants.as_ref().unwrap_or(&get_validated_terms()[1]),
                replaces_identity: identity.is_some(),
                replaces_wants: wants.is_some(),
            },
            Kind::Put { key, terms } => {
                let is_post = request.offers[0].operation == StateOperation::Post;
                let [has_other_identity, has_other_wants] =
                    [0, 1].map(|index| !is_post && terms[index] != get_validated_terms()[index]);
                let terms = EncodedTerms { identity: &terms[0], wants: &terms[1] };
                CandidateKind::Put { key_fingerprint: *key, terms, has_other_identity, has_other_wants }
            }
            Kind::OwnerFill => CandidateKind::OwnerFill,
            Kind::Cancel => CandidateKind::Cancel { min_close_time: self.log_time },
            Kind::CloseOffers => CandidateKind::CloseOffers,
            Kind::Loop => CandidateKind::Loop { body: b"body" },
            Kind::Reject { rejection, is_permanent } => {
                CandidateKind::Reject { rejection: Box::new(rejection.clone()), is_permanent: *is_permanent }
            }
        };
        writer.append_candidate(request.id, kind, request.offers.iter().copied());
    }
}
