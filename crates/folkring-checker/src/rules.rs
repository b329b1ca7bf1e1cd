//! The clearing rules, written from the public interface and independently of the server.
//!
//! [`compute_effect`] answers one question: if this operation commits against this book, what exactly must
//! the transaction and the result contain?

use smallvec::{SmallVec, smallvec};

use crate::book::{Book, Offer};
use crate::event::{Edit, Fill, Leg, Operation, Put, Status, Terms, Transaction, VersionCheck};
use crate::report::ViolationKind;

const MAX_QUANTITY: u64 = i64::MAX as u64;
const LEG_COUNTS: std::ops::RangeInclusive<usize> = 3..=8;

pub(crate) enum Failure {
    Violation(ViolationKind, String),
    /// The offer predates the history, so its state is not known.
    UnknownOffer(u64),
}

/// Returns a violation of the given kind, with a formatted message, unless the condition holds.
macro_rules! require {
    ($condition:expr, $kind:ident, $($message:tt)+) => {
        if !$condition {
            return Err(Failure::Violation(ViolationKind::$kind, format!($($message)+)));
        }
    };
}
pub(crate) use require;

#[derive(Default)]
pub(crate) struct Effect {
    /// The id and new state of each changed offer.
    pub changes: SmallVec<[(u64, Offer); 1]>,
    pub fills: Vec<Fill>,
}

impl Effect {
    pub fn matches_transaction(&self, transaction: &Transaction) -> bool {
        self.changes.len() == transaction.offers.len()
            && self.changes.iter().all(|(offer_id, offer)| {
                transaction
                    .offers
                    .iter()
                    .any(|state| state.offer_id == *offer_id && offer.matches_state(state))
            })
    }
}

/// The existing offers that `operation` names.
pub(crate) fn list_offer_ids(operation: &Operation) -> impl Iterator<Item = u64> {
    let (offer_id, legs): (_, &[Leg]) = match operation {
        Operation::Post(_)
        | Operation::Put(_)
        | Operation::CancelAll { .. }
        | Operation::SuspensionCancel { .. } => (None, &[]),
        Operation::Edit(Edit { offer_id, .. })
        | Operation::Fill { offer_id, .. }
        | Operation::ReopenableCancel { offer_id, .. }
        | Operation::Cancel { offer_id, .. } => (Some(*offer_id), &[]),
        Operation::Propose { legs, .. } => (None, legs),
    };
    offer_id.into_iter().chain(legs.iter().map(|leg| leg.offer_id))
}

/// `transaction` supplies only what the cluster chooses: the revision, a post's offer id, and the offers
/// that a cancel-all lists. It also supplies the offer that a put changes, which [`crate::keys`] verifies.
pub(crate) fn compute_effect(
    book: &Book,
    operation: &Operation,
    transaction: &Transaction,
) -> Result<Effect, Failure> {
    let revision = transaction.revision;
    let change = match *operation {
        Operation::Post(ref terms) => {
            let offer_id = transaction.offers.first().map_or(0, |state| state.offer_id);
            require!(book.get_offer(offer_id).is_none(), LostWrite, "offer {offer_id} already exists");
            (offer_id, create_offer(terms, revision))
        }
        Operation::Put(ref put) => {
            let Some(offer_id) = transaction.offers.first().map(|state| state.offer_id) else {
                return Ok(Effect::default());
            };
            if book.get_offer(offer_id).is_none() && book.is_absence_certain(offer_id) {
                (offer_id, create_offer(&put.terms, revision))
            } else {
                let offer = get_owned_offer(book, offer_id, put.terms.member_id)?;
                (offer_id, apply_put(offer_id, offer, put, revision)?)
            }
        }
        Operation::Edit(ref edit) => (
            edit.offer_id,
            apply_edit(get_owned_offer(book, edit.offer_id, edit.member_id)?, edit, revision)?,
        ),
        Operation::Fill { offer_id, member_id, quantity } => {
            (offer_id, apply_fill(offer_id, get_owned_offer(book, offer_id, member_id)?, quantity, revision)?)
        }
        Operation::Cancel { offer_id, member_id } | Operation::ReopenableCancel { offer_id, member_id } => {
            return cancel_offers(book, [offer_id], member_id, revision);
        }
        Operation::CancelAll { member_id } | Operation::SuspensionCancel { member_id } => {
            let offer_ids = transaction.offers.iter().map(|state| state.offer_id);
            return cancel_offers(book, offer_ids, member_id, revision);
        }
        Operation::Propose { ref legs, version_check } => {
            return clear_loop(book, legs, version_check, revision);
        }
    };
    Ok(Effect { changes: smallvec![change], fills: Vec::new() })
}

fn create_offer(terms: &Terms, revision: u64) -> Offer {
    Offer {
        version: revision,
        first_version: revision,
        terms_version: revision,
        filled_quantity: 0,
        status: Status::Open,
        terms: terms.clone(),
    }
}

pub(crate) fn get_offer(book: &Book, offer_id: u64) -> Result<&Offer, Failure> {
    let offer = book.get_offer(offer_id);
    require!(offer.is_some() || !book.has_whole_feed, InvalidCommit, "offer {offer_id} does not exist");
    offer.ok_or(Failure::UnknownOffer(offer_id))
}

fn get_owned_offer(book: &Book, offer_id: u64, member_id: u64) -> Result<&Offer, Failure> {
    let offer = get_offer(book, offer_id)?;
    require!(
        offer.terms.member_id == member_id,
        InvalidCommit,
        "member {member_id} does not own offer {offer_id}"
    );
    Ok(offer)
}

fn require_open(offer_id: u64, &Offer { status, version, .. }: &Offer) -> Result<(), Failure> {
    let kind = match status {
        Status::Open => return Ok(()),
        Status::Filled => ViolationKind::QuantityExceeded,
        Status::Cancelled => ViolationKind::CancelIgnored,
        Status::Expired => ViolationKind::InvalidCommit,
    };
    Err(Failure::Violation(kind, format!("offer {offer_id} has been {status:?} since revision {version}")))
}

fn cancel_offers(
    book: &Book,
    offer_ids: impl IntoIterator<Item = u64>,
    member_id: u64,
    revision: u64,
) -> Result<Effect, Failure> {
    let mut effect = Effect::default();
    for offer_id in offer_ids {
        let offer = get_owned_offer(book, offer_id, member_id)?;
        if offer.status == Status::Open {
            effect
                .changes
                .push((offer_id, Offer { version: revision, status: Status::Cancelled, ..offer.clone() }));
        }
    }
    Ok(effect)
}

fn apply_edit(offer: &Offer, edit: &Edit, revision: u64) -> Result<Offer, Failure> {
    require_open(edit.offer_id, offer)?;
    let is_expected = edit.expected_version.is_none_or(|expected| expected == offer.version);
    require!(is_expected, VersionSpentTwice, "offer {} is at version {}", edit.offer_id, offer.version);
    let mut edited = Offer { version: revision, terms_version: revision, ..offer.clone() };
    let terms = &mut edited.terms;
    terms.quantity = edit.quantity.unwrap_or(terms.quantity).max(offer.filled_quantity);
    terms.lot_size = edit.lot_size.unwrap_or(terms.lot_size);
    terms.minimum_fill = edit.minimum_fill.unwrap_or(terms.minimum_fill);
    terms.expires_at_ms = edit.expires_at_ms.unwrap_or(terms.expires_at_ms);
    if let Some(wants) = &edit.wants {
        terms.wants.clone_from(wants);
    }
    if terms.quantity == offer.filled_quantity {
        edited.status = Status::Filled;
    }
    Ok(edited)
}

/// Returns the open `offer` with the terms of `put`.
pub(crate) fn apply_put(offer_id: u64, offer: &Offer, put: &Put, revision: u64) -> Result<Offer, Failure> {
    let Terms { member_id, give_good, quantity, ref wants, lot_size, minimum_fill, expires_at_ms } =
        put.terms;
    require!(
        give_good == offer.terms.give_good,
        InvalidCommit,
        "offer {offer_id} does not give good {give_good}"
    );
    let quantity = quantity.saturating_add(if put.quantity_is_remaining { offer.filled_quantity } else { 0 });
    require!(
        quantity <= MAX_QUANTITY,
        InvalidCommit,
        "the total {quantity} of offer {offer_id} is too large"
    );
    let edit = Edit {
        offer_id,
        member_id,
        expected_version: None,
        quantity: Some(quantity),
        wants: Some(wants.clone()),
        lot_size: Some(lot_size),
        minimum_fill: Some(minimum_fill),
        expires_at_ms: Some(expires_at_ms),
    };
    let edited = apply_edit(offer, &edit, revision)?;
    let is_allowed = !put.create_only || offer.has_terms(&edited.terms);
    require!(is_allowed, InvalidCommit, "a put with create_only found offer {offer_id} with other terms");
    Ok(edited)
}

fn apply_fill(offer_id: u64, offer: &Offer, quantity: u64, revision: u64) -> Result<Offer, Failure> {
    require_open(offer_id, offer)?;
    let remaining = offer.terms.quantity.saturating_sub(offer.filled_quantity);
    let (lot_size, minimum_fill) = (offer.terms.lot_size.max(1), offer.terms.minimum_fill.max(1));
    require!(
        quantity <= remaining,
        QuantityExceeded,
        "fill {quantity} exceeds the remaining {remaining} of offer {offer_id}"
    );
    require!(
        quantity.is_multiple_of(lot_size),
        InvalidCommit,
        "fill {quantity} is not a multiple of lot_size {lot_size} of offer {offer_id}"
    );
    require!(
        quantity >= minimum_fill.min(remaining),
        InvalidCommit,
        "fill {quantity} is below minimum_fill {minimum_fill} of offer {offer_id}"
    );
    let status = if quantity == remaining { Status::Filled } else { Status::Open };
    Ok(Offer {
        version: revision,
        filled_quantity: offer.filled_quantity + quantity,
        status,
        ..offer.clone()
    })
}

fn clear_loop(
    book: &Book,
    legs: &[Leg],
    version_check: VersionCheck,
    revision: u64,
) -> Result<Effect, Failure> {
    require!(LEG_COUNTS.contains(&legs.len()), InvalidCommit, "the loop has {} legs", legs.len());
    let offers: SmallVec<[&Offer; 8]> =
        legs.iter().map(|leg| get_offer(book, leg.offer_id)).collect::<Result<_, _>>()?;
    let mut effect = Effect::default();
    for (index, (leg, &offer)) in legs.iter().zip(&offers).enumerate() {
        let previous_index = (index + legs.len() - 1) % legs.len();
        let fill = Fill {
            offer_id: leg.offer_id,
            version: offer.version,
            member_id: offer.terms.member_id,
            give_good: offer.terms.give_good,
            give_quantity: leg.quantity,
            receive_good: offers[previous_index].terms.give_good,
            receive_quantity: legs[previous_index].quantity,
        };
        // A repeated offer also repeats its member.
        let is_distinct = effect.fills.iter().all(|earlier| earlier.member_id != fill.member_id);
        require!(is_distinct, InvalidCommit, "member {} has two legs", fill.member_id);
        effect.changes.push((leg.offer_id, apply_fill(leg.offer_id, offer, leg.quantity, revision)?));
        validate_leg(leg, offer, &fill, version_check)?;
        effect.fills.push(fill);
    }
    Ok(effect)
}

fn validate_leg(leg: &Leg, offer: &Offer, fill: &Fill, version_check: VersionCheck) -> Result<(), Failure> {
    let versions = match version_check {
        VersionCheck::Exact => offer.version..=offer.version,
        VersionCheck::SameTerms => offer.terms_version..=offer.version,
    };
    require!(versions.contains(&leg.version), VersionSpentTwice, "{leg:?} names no version in {versions:?}");
    let Some(want) =
        offer.terms.wants.get(leg.want_index as usize).filter(|want| want.good == fill.receive_good)
    else {
        let message = format!("{leg:?} does not select good {}", fill.receive_good);
        return Err(Failure::Violation(ViolationKind::InvalidCommit, message));
    };
    let is_within_limit = u128::from(fill.receive_quantity) * u128::from(want.limit_give)
        >= u128::from(fill.give_quantity) * u128::from(want.limit_receive);
    require!(is_within_limit, PriceLimitExceeded, "{fill:?} is below the limit of {want:?}");
    Ok(())
}
