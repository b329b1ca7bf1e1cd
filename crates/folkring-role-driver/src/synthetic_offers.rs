//! The book of the shards that store nothing: every offer id is open, with a state and terms derived from it.
//!
//! Such an offer never changes. That is consistent enough, because ids are drawn from billions and used once.

use std::sync::LazyLock;

use folkring_book::{
    Good, LegTerms, MemberId, OfferId, OfferIdentity, OfferState, OfferTerms, Revision, SLOT_COUNT, Want,
    Wants,
};
use folkring_wire::codec::{append_value, decode_values};
use folkring_wire::validation::{Answer, Check};
use xxhash_rust::xxh3::xxh3_64;

pub const LOT_QUANTITY: u64 = 100;
pub const MEMBER_COUNT: u64 = 30_000_000;
/// Every offer gives and wants this good, so any offers form a loop.
pub const GOOD: Good = Good(200);
const MEMBERS_PER_SLOT: usize = 4;

/// An open offer, synthetic or stored.
#[derive(Clone, Copy)]
pub struct KnownOffer {
    pub offer_id: OfferId,
    pub member_id: MemberId,
    pub state: OfferState,
}

static MEMBERS_BY_SLOT: LazyLock<Vec<[MemberId; MEMBERS_PER_SLOT]>> = LazyLock::new(|| {
    let mut members = vec![Vec::new(); SLOT_COUNT];
    (1..MEMBER_COUNT).step_by(61).map(MemberId).for_each(|id| members[id.slot().index()].push(id));
    members.iter().map(|ids| std::array::from_fn(|index| ids[index * ids.len() / MEMBERS_PER_SLOT])).collect()
});

/// Any exchange of equal quantities satisfies the price limit.
pub fn build_wants(hash: u64) -> Wants {
    Wants::from_buf([Want { good: GOOD, limit_give: 1_000_003, limit_receive: 900_000 + hash % 100_003 }])
}

/// The quantities have the distribution of `quantity_lots` in `folkring.toml`.
pub fn build_terms(member_id: MemberId, hash: u64) -> OfferTerms {
    let lot_count = match hash % 20 {
        0..4 => 1,
        4..11 => 4,
        11..17 => 12,
        _ => 50,
    };
    let (quantity, wants) = (lot_count * LOT_QUANTITY, build_wants(hash));
    OfferTerms { member_id, give_good: GOOD, quantity, wants, ..OfferTerms::default() }
}

/// Half of the offers have been edited since their post.
pub fn derive_offer(offer_id: OfferId) -> (OfferState, OfferTerms) {
    let hash = xxh3_64(&offer_id.0.to_le_bytes());
    let member_id = MEMBERS_BY_SLOT[offer_id.slot().index()][(hash >> 32) as usize % MEMBERS_PER_SLOT];
    let terms = build_terms(member_id, hash);
    let version = Revision(offer_id.post_revision().0 + (hash >> 47 & 1) * (hash >> 48));
    (OfferState { version, terms_version: version, ..OfferState::from_terms(&terms) }, terms)
}

pub fn answer_checks(checks: &[u8]) -> Vec<u8> {
    let mut answers = Vec::with_capacity(3 * checks.len());
    for check in decode_values(checks) {
        append_value(&mut answers, &answer_check(check));
    }
    answers
}

fn answer_check(check: Check) -> Answer {
    match check {
        Check::Id(_) => Answer::IdAbsent,
        Check::Leg { offer_id, want_index } => {
            let (state, OfferTerms { member_id, give_good, wants, .. }) = derive_offer(offer_id);
            Answer::Leg {
                state,
                terms: LegTerms { member_id, give_good, want: wants.get(want_index as usize).copied() },
            }
        }
        Check::Offer(offer_id) => {
            let (state, OfferTerms { member_id, give_good, wants, client_reference, .. }) =
                derive_offer(offer_id);
            Answer::Offer {
                state,
                identity: OfferIdentity { member_id, give_good, client_reference, ..Default::default() },
                wants,
                closed_at: 0,
            }
        }
        Check::Key { .. } => Answer::KeyAbsent,
        Check::OpenOfferCount(_) => Answer::OpenOfferCount(0),
        Check::OpenOffers { .. } => Answer::OpenOffers(Vec::new()),
        Check::CachePage(_) => Answer::SlotNotOwned,
    }
}
