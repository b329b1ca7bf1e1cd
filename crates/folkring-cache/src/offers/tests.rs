use std::collections::BTreeMap;

use folkring_book::Slot;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const BASE_REVISION: Revision = Revision(1 << 40);

fn read_offer(table: &OfferTable, offer_id: OfferId) -> Option<(OfferState, &[u8])> {
    let mut bytes = table.get_offer(offer_id, Hint::NONE)?.0;
    Some((record::take_state(&mut bytes, offer_id.post_revision()), bytes))
}

fn draw_value(random: &mut StdRng) -> u64 {
    (random.random::<u64>() >> random.random_range(0..64)) * random.random_range(0..2)
}

#[test]
fn uses_nine_tenths_of_its_budget_before_it_evicts() {
    let (max_bytes, mut offer_count) = (4 << 20, 0);
    let mut table = OfferTable::new(max_bytes);
    while table.eviction_count == 0 {
        offer_count += 1;
        let version = Revision(BASE_REVISION.0 + offer_count);
        let state = OfferState { version, terms_version: version, ..Default::default() };
        table.insert_offer(OfferId::new(version, Slot(0)), Hint::NONE, &state, &[0; 78]);
    }
    // A row and its index entry take about 100 bytes.
    assert!(offer_count as usize * 100 > max_bytes * 9 / 10, "offer_count is {offer_count}");
}

#[test]
fn returns_the_last_write_or_nothing_and_stays_within_its_budget() {
    for max_bytes in [0, 300, 20_000, 200_000, 4 << 20] {
        let (random, mut table) = (&mut StdRng::seed_from_u64(1), OfferTable::new(max_bytes));
        let draw_id = |_| OfferId::new(Revision(BASE_REVISION.0 ^ draw_value(random) >> 13), Slot(7));
        let offer_ids: Vec<_> = (0..5_000).map(draw_id).collect();
        let mut expected = BTreeMap::<OfferId, (OfferState, Vec<u8>)>::new();
        let (mut closed_counts, mut group) = (Vec::new(), Vec::new());
        for step in 0..60_000_u64 {
            // A group's hints grow stale while its earlier changes move, free and evict rows.
            if group.is_empty() {
                let group_ids =
                    Vec::from_iter((0..500).map(|_| offer_ids[random.random_range(0..offer_ids.len())]));
                group.extend(
                    group_ids.iter().copied().zip(table.locate_offers(group_ids.iter().copied(), 0).iter()),
                );
            }
            let (offer_id, hint) = group.pop().unwrap();
            let version = Revision((1 << 52) + step);
            closed_counts.push(table.closed_count());
            table.droppable_count = closed_counts[step.saturating_sub(500) as usize];
            table.maintain_table(1);
            let (filled_quantity, status) = (draw_value(random), OfferStatus::ALL[random.random_range(0..4)]);
            let update =
                |state: &mut OfferState| *state = OfferState { version, filled_quantity, status, ..*state };
            if random.random() {
                let (quantity, lot_size) = (draw_value(random), draw_value(random));
                let expires_at = Some(draw_value(random)).filter(|&time| time > 0);
                let state = OfferState {
                    version,
                    terms_version: version,
                    quantity,
                    lot_size,
                    expires_at,
                    ..Default::default()
                };
                let terms = vec![step as u8; random.random_range(1..200)];
                table.insert_offer(offer_id, hint, &state, &terms);
                expected.insert(offer_id, (state, terms));
            } else if expected.get(&offer_id).is_none_or(|(state, _)| state.is_open()) {
                let previous_version =
                    expected.get(&offer_id).map(|offer| offer.0.version).unwrap_or_default();
                table.apply_progress(
                    &Progress { offer_id, version, previous_version, filled_quantity, status },
                    hint,
                );
                expected.entry(offer_id).and_modify(|(state, _)| update(state));
            }
            let offer_id = offer_ids[random.random_range(0..offer_ids.len())];
            match (read_offer(&table, offer_id), expected.get(&offer_id)) {
                (Some((state, terms)), expected) => {
                    assert_eq!(state, expected.unwrap().0);
                    assert!(terms.starts_with(&expected.unwrap().1));
                }
                (None, Some((state, _))) if max_bytes == 4 << 20 => {
                    assert!(!state.is_open())
                }
                (None, _) => {}
            }
            assert!(read_offer(&table, OfferId::new(offer_id.post_revision(), Slot(8))).is_none());
            assert!(table.count_bytes() <= max_bytes);
        }
        let found_count = expected.keys().filter(|&&offer_id| read_offer(&table, offer_id).is_some()).count();
        assert_eq!(table.count_offers(), found_count);
        assert!(found_count >= (max_bytes / 400).min(100) && found_count < expected.len());
    }
}

fn insert_post(table: &mut OfferTable, number: u64, terms_bytes: usize) -> OfferId {
    let version = Revision(BASE_REVISION.0 + number);
    let offer_id = OfferId::new(version, Slot::from_hash(number * 977));
    let state = OfferState { version, terms_version: version, quantity: 9, ..Default::default() };
    table.insert_post(offer_id, &state, &vec![number as u8; terms_bytes]);
    table.index_posts();
    offer_id
}

fn cancel_offer(table: &mut OfferTable, offer_id: OfferId, revision: Revision) {
    let (previous_version, status) = (offer_id.post_revision(), OfferStatus::Cancelled);
    table.apply_progress(
        &Progress { offer_id, version: revision, previous_version, filled_quantity: 0, status },
        Hint::NONE,
    );
}

#[test]
fn every_offer_is_found_while_the_index_grows() {
    let (mut table, mut offer_ids) = (OfferTable::new(64 << 20), Vec::new());
    for number in 0..100_000 {
        offer_ids.push(insert_post(&mut table, number, 10));
        let earlier_number = number * 7_919 % offer_ids.len() as u64;
        table.locate_offers([offer_ids[earlier_number as usize], OfferId(1)].into_iter(), LAST_LOOKUP_OFFSET);
        assert_eq!(
            read_offer(&table, offer_ids[earlier_number as usize]).unwrap().1[0],
            earlier_number as u8
        );
    }
    assert!(table.count_bytes() < 100_000 * 34, "{}", table.count_bytes());
}

/// The book changes from narrow offers to wide ones, which need the narrow ones' pages.
#[test]
fn memory_of_closed_offers_is_reused_for_any_size() {
    let mut table = OfferTable::new(64 << 20);
    let offer_ids = Vec::from_iter((0..100_000).map(|number| insert_post(&mut table, number, 18)));
    let byte_count = table.count_bytes();
    offer_ids
        .iter()
        .for_each(|&offer_id| cancel_offer(&mut table, offer_id, Revision(BASE_REVISION.0 + 100_000)));
    table.maintain_table(offer_ids.len());
    assert_eq!(table.count_offers(), offer_ids.len(), "no offer is droppable yet");
    table.droppable_count = table.closed_count();
    table.maintain_table(offer_ids.len());
    (100_000..120_000).for_each(|number| _ = insert_post(&mut table, number, 114));
    assert_eq!((table.count_offers(), table.count_bytes(), table.eviction_count), (20_000, byte_count, 0));
}

#[test]
fn version_far_after_the_post_widens_the_row() {
    let (mut table, revision) = (OfferTable::new(1 << 20), Revision(BASE_REVISION.0 + (1 << 33)));
    let offer_ids = [1, 2].map(|number| insert_post(&mut table, number, 10));
    cancel_offer(&mut table, offer_ids[0], revision);
    let (state, terms) = read_offer(&table, offer_ids[0]).unwrap();
    assert_eq!((state.version, state.status, &terms[..10]), (revision, OfferStatus::Cancelled, &[1; 10][..]));
    assert!(read_offer(&table, offer_ids[1]).unwrap().0.is_open());
}

/// An evicted row keeps its hash, and a write through the hint would damage the rows that now share its bytes.
#[test]
fn hint_from_before_an_eviction_is_not_used() {
    let mut table = OfferTable::new(1 << 20);
    let offer_id = (0..10).map(|number| insert_post(&mut table, number, 10)).last().unwrap();
    let hint = table.locate_offers([offer_id].into_iter(), 0).iter().next().unwrap();
    assert!(table.get_offer(offer_id, hint).is_some());
    table.evict_page(0);
    assert!(table.get_offer(offer_id, hint).is_none());
}

/// A post that the index lacked during the eviction of its page would later name a row of another size.
#[test]
fn posts_that_wait_for_the_index_survive_growth_and_evictions() {
    let (mut table, mut offer_ids) = (OfferTable::new(20_000), Vec::new());
    for number in 0..20_000 {
        let version = Revision(BASE_REVISION.0 + number);
        let state = OfferState { version, terms_version: version, ..Default::default() };
        offer_ids.push(OfferId::new(version, Slot(0)));
        table.insert_post(offer_ids[number as usize], &state, &vec![number as u8; 1 + number as usize % 90]);
        if number % 250 == 249 {
            table.index_posts();
            let offers = (0..)
                .zip(&offer_ids)
                .filter_map(|(number, &offer_id)| Some((number, read_offer(&table, offer_id)?)));
            let checked_offers = offers.inspect(|&(number, (state, terms))| {
                assert_eq!(
                    (state.version.0, terms[number % 90]),
                    (BASE_REVISION.0 + number as u64, number as u8)
                );
            });
            assert_eq!(checked_offers.count(), table.count_offers());
        }
    }
    assert!(table.eviction_count > 0 && table.count_offers() > 100, "{}", table.count_offers());
}
