//! The offer store against a model that keeps every version.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{Good, OfferIdentity, OfferState, StateEdit, StateOperation, Want};

/// Keeps every version of every offer.
#[derive(Default)]
struct Model {
    versions: BTreeMap<OfferId, Vec<StoredOffer>>,
    open_ids: Vec<OfferId>,
}

fn generate_offer(random: &mut ChaCha8Rng, member_id: MemberId, revision: Revision) -> StoredOffer {
    let want_count = if random.random_bool(0.8) { 1 } else { random.random_range(2..6) };
    let generate_want =
        |index| Want { good: Good(index), limit_give: 1, limit_receive: random.random_range(1..500) };
    StoredOffer {
        offer_id: OfferId::new(revision, member_id.slot()),
        wants: (0..want_count).map(generate_want).collect(),
        state: OfferState {
            version: revision,
            terms_version: revision,
            quantity: random.random_range(2..6),
            expires_at: random.random_bool(0.3).then(|| random.random_range(1..1 << 41)),
            ..OfferState::default()
        },
        identity: OfferIdentity {
            offer_key: Default::default(),
            member_id,
            give_good: Good(random.random()),
            client_reference: "r".repeat(random.random_range(0..=100_usize).saturating_sub(36)).into(),
        },
    }
}

fn to_progress(offer: &StoredOffer) -> Progress {
    let OfferState { version, filled_quantity, status, .. } = offer.state;
    Progress { offer_id: offer.offer_id, version, filled_quantity, status }
}

impl Model {
    fn post_offer(&mut self, store: &mut OfferStore, offer: StoredOffer) {
        store.insert_offer(offer.clone()).unwrap();
        self.open_ids.push(offer.offer_id);
        self.versions.insert(offer.offer_id, vec![offer]);
    }

    fn change_offer(&mut self, store: &mut OfferStore, random: &mut ChaCha8Rng, revision: Revision) {
        let index = random.random_range(0..self.open_ids.len());
        let versions = self.versions.get_mut(&self.open_ids[index]).unwrap();
        let mut offer = versions.last().unwrap().clone();
        let previous_version = offer.state.version;
        let operation = match random.random_range(0..4) {
            0 => StateOperation::Cancel,
            1 => {
                let StoredOffer { state, wants, .. } =
                    generate_offer(random, offer.identity.member_id, revision);
                offer.wants = wants;
                let (quantity, expires_at) = (Some(state.quantity), Some(state.expires_at));
                StateOperation::Edit(StateEdit { quantity, expires_at, ..StateEdit::default() })
            }
            _ => StateOperation::OwnerFill { quantity: 1 },
        };
        offer.state = offer.state.apply_operation(&operation, revision, 0).unwrap().unwrap();
        match operation {
            StateOperation::Edit(_) => store.apply_edit(previous_version, offer.clone()).unwrap(),
            _ => store.apply_progress(previous_version, to_progress(&offer)).unwrap(),
        };
        if !offer.state.is_open() {
            self.open_ids.swap_remove(index);
        }
        versions.push(offer);
    }

    fn list_offers_at(&self, revision: Revision) -> impl Iterator<Item = &StoredOffer> {
        self.versions
            .values()
            .filter_map(move |versions| versions.iter().rfind(|offer| offer.state.version <= revision))
    }

    fn assert_snapshot(&self, store: &OfferStore, member_id: MemberId, revision: Revision) {
        for expected in self.list_offers_at(revision) {
            match store.get_offer_at(expected.offer_id, revision) {
                Some(record) => assert_eq!(&record.to_stored_offer(), expected),
                None => {
                    assert!(!expected.state.is_open() && expected.state.version <= store.oldest_revision())
                }
            }
        }
        let first_id = OfferId::new(Revision(revision.0 / 3), member_id.slot());
        for member_id in [None, Some(member_id)] {
            let actual = store.scan_offers(first_id, member_id, revision).filter(|record| record.is_open());
            let expected = self.list_offers_at(revision).filter(|offer| {
                let has_member = member_id.is_none_or(|member_id| offer.identity.member_id == member_id);
                offer.state.is_open() && offer.offer_id >= first_id && has_member
            });
            assert!(
                actual.map(|record| record.to_stored_offer()).eq(expected.cloned()),
                "revision {revision}"
            );
        }
    }

    fn assert_current_indexes(&self, store: &OfferStore, member_id: MemberId) {
        let open: Vec<_> =
            self.list_offers_at(Revision(u64::MAX)).filter(|offer| offer.state.is_open()).collect();
        let of_member = open.iter().filter(|offer| offer.identity.member_id == member_id);
        assert!(
            store
                .list_open_offers(member_id)
                .map(OfferRecord::offer_id)
                .eq(of_member.map(|offer| offer.offer_id))
        );
        let expiries: BTreeSet<_> =
            open.iter().filter_map(|offer| Some((offer.state.expires_at?, offer.offer_id))).collect();
        assert!(store.list_expiries(Default::default()).eq(expiries));
        let hashes = open.iter().map(|&offer| OfferRecord::new(offer.clone()).compute_hash());
        assert_eq!(store.compute_hash([member_id.slot()].into_iter()), hashes.fold(0, u64::wrapping_add));
        assert_eq!(store.open_count(), open.len());
    }
}

/// One slot grows to several segments and shrinks again, so segments are compacted, merged and removed.
#[test]
fn matches_a_model_at_every_retained_revision() {
    const RETENTION: u64 = 700;
    let members: Vec<_> =
        (0..).map(MemberId).filter(|member_id| member_id.slot() == Slot(7)).take(200).collect();
    for seed in 0..3 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut store, mut model) = (OfferStore::default(), Model::default());
        for time in 1..=24_000 {
            let (revision, member_id) = (Revision(time), members[random.random_range(0..members.len())]);
            if model.open_ids.is_empty() || random.random_bool(if time < 7_000 { 0.7 } else { 0.1 }) {
                model.post_offer(&mut store, generate_offer(&mut random, member_id, revision));
            } else {
                model.change_offer(&mut store, &mut random, revision);
            }
            if time % 50 == 0 {
                store.mark_revision(revision, time);
                while store.collect_garbage(time.saturating_sub(RETENTION), None) {}
                assert_eq!(store.oldest_revision().0, time.saturating_sub(RETENTION));
            }
            if time % 1000 == 0 {
                for age in [0, random.random_range(1..RETENTION), RETENTION] {
                    model.assert_snapshot(&store, member_id, Revision(time - age));
                }
                model.assert_current_indexes(&store, member_id);
            }
        }
        let retained_count = store.scan_offers(OfferId(7), None, Revision(24_000)).count();
        assert!(retained_count <= store.open_count() + RETENTION as usize, "seed {seed}");
    }
}

fn create_store_with_offer() -> (OfferStore, StoredOffer) {
    let offer = generate_offer(&mut ChaCha8Rng::seed_from_u64(0), MemberId(1), Revision(1));
    let mut store = OfferStore::default();
    store.insert_offer(offer.clone()).unwrap();
    (store, offer)
}

#[test]
fn pinned_revision_outlasts_the_retention() {
    let (mut store, offer) = create_store_with_offer();
    let cancel = Progress { version: Revision(2), status: OfferStatus::Cancelled, ..to_progress(&offer) };
    store.apply_progress(Revision(1), cancel).unwrap();
    store.mark_revision(Revision(2), 0);
    store.collect_garbage(u64::MAX, Some(Revision(1)));
    assert_eq!(store.get_offer_at(offer.offer_id, Revision(1)).unwrap().to_stored_offer(), offer);
    store.collect_garbage(u64::MAX, None);
    assert!(store.get_offer(offer.offer_id).is_none());
}

#[test]
fn refuses_changes_that_break_an_invariant() {
    let (mut store, offer) = create_store_with_offer();
    let fill = Progress { version: Revision(2), filled_quantity: 1, ..to_progress(&offer) };
    let overfill = Progress { filled_quantity: offer.state.quantity + 1, ..fill };
    assert!(matches!(store.insert_offer(offer), Err(InvariantError::IdNotAscending { .. })));
    assert!(matches!(store.apply_progress(Revision(1), overfill), Err(InvariantError::InvalidFill { .. })));
    store.apply_progress(Revision(1), fill).unwrap();
    assert!(matches!(store.apply_progress(Revision(1), fill), Err(InvariantError::VersionMismatch { .. })));
    let cancel = Progress { version: Revision(3), status: OfferStatus::Cancelled, ..fill };
    store.apply_progress(Revision(2), cancel).unwrap();
    assert!(matches!(store.apply_progress(Revision(3), fill), Err(InvariantError::NotOpen { .. })));
}

#[test]
fn record_preserves_values_of_every_length() {
    let random = &mut ChaCha8Rng::seed_from_u64(0);
    for index in 0..2_000 {
        let mut draw = || random.random::<u64>().unbounded_shr(random.random_range(0..80));
        let state = OfferState {
            version: Revision(draw()),
            terms_version: Revision(draw()),
            quantity: draw(),
            filled_quantity: draw(),
            lot_size: draw(),
            minimum_fill: draw(),
            expires_at: (index % 3 == 0).then(&mut draw),
            status: OfferStatus::Expired,
        };
        let client_reference = "é".repeat(draw() as usize % 33).into();
        let identity = OfferIdentity {
            member_id: MemberId(draw()),
            give_good: Good(draw() as u32),
            client_reference,
            offer_key: "k".repeat(draw() as usize % 3 * 32).into(),
        };
        let wants = (0..=draw() % 40).map(|_| Want {
            good: Good(draw() as u32),
            limit_give: draw(),
            limit_receive: draw(),
        });
        let offer = StoredOffer { wants: wants.collect(), offer_id: OfferId(draw()), state, identity };
        let (record, mut encoded) = (OfferRecord::new(offer.clone()), Vec::new());
        record.append_stored_offer(&mut encoded);
        assert_eq!(encoded, postcard::to_stdvec(&offer).unwrap());
        assert_eq!(record.to_stored_offer(), offer);
        for want_index in 0..=offer.wants.len() {
            assert_eq!(record.to_leg_terms(want_index as u32).want.as_ref(), offer.wants.get(want_index));
        }
    }
}

#[test]
fn clearing_slots_removes_only_their_offers_and_expiries() {
    // With one expiry in three there are fewer expiries than cleared offers, and otherwise more.
    for expiry_period in [1, 3] {
        let (mut store, mut expected) = (OfferStore::default(), Vec::new());
        for number in 1..=48 {
            let (version, slot) = (Revision(number), Slot(number as u16 % 4));
            let (offer_id, expires_at) =
                (OfferId::new(version, slot), (number % expiry_period == 0).then_some(number));
            let state =
                OfferState { version, terms_version: version, quantity: 1, expires_at, ..Default::default() };
            store
                .insert_offer(StoredOffer {
                    offer_id,
                    state,
                    identity: Default::default(),
                    wants: Default::default(),
                })
                .unwrap();
            expected.extend(expires_at.filter(|_| slot >= Slot(2)).map(|time| (time, offer_id)));
        }
        store.clear_slots(&[Slot(0), Slot(1)]);
        assert_eq!(Vec::from_iter(store.list_due_expiries(u64::MAX)), expected);
        assert_eq!(store.open_count(), 24);
        assert!(store.get_offer(OfferId::new(Revision(1), Slot(1))).is_none());
    }
}
