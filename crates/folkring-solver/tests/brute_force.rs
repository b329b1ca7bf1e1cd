//! Compares the quantity function and the search with brute force, using the book's own rules as the judge.

use folkring_book::*;
use folkring_client::replica::{BookReplica, ReplicaOffer};
use folkring_solver::{LegLimits, RoundResult, Solver, compute_quantities};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn build_leg(remaining_quantity: u64, limit_give: u64, limit_receive: u64) -> LegLimits {
    LegLimits {
        remaining_quantity,
        lot_size: 0,
        minimum_fill: 0,
        want: Want { good: Good(0), limit_give, limit_receive },
    }
}

fn generate_leg(random: &mut ChaCha8Rng) -> LegLimits {
    let leg = build_leg(random.random_range(1..=12), random.random_range(1..=5), random.random_range(1..=5));
    LegLimits { lot_size: random.random_range(0..4), minimum_fill: random.random_range(0..6), ..leg }
}

fn is_valid(legs: &[LegLimits], quantities: &[u64]) -> bool {
    legs.iter().zip(quantities).enumerate().all(|(index, (leg, &quantity))| {
        let state = OfferState {
            quantity: leg.remaining_quantity,
            lot_size: leg.lot_size,
            minimum_fill: leg.minimum_fill,
            ..OfferState::default()
        };
        quantity > 0
            && leg.want.accepts_price(quantity, quantities[(index + legs.len() - 1) % legs.len()])
            && state.apply_operation(&StateOperation::OwnerFill { quantity }, Revision(1), 0).is_ok()
    })
}

#[test]
fn finds_quantities_exactly_when_they_exist() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut feasible_count = 0;
    for _ in 0..10_000 {
        let legs = [(); 3].map(|()| generate_leg(&mut random));
        let expected =
            (0..12 * 12 * 12).any(|code| is_valid(&legs, &[1, 12, 144].map(|unit| code / unit % 12 + 1)));
        assert_eq!(
            compute_quantities(&legs).map(|quantities| is_valid(&legs, &quantities)),
            expected.then_some(true),
            "{legs:?}"
        );
        feasible_count += u32::from(expected);
    }
    assert!(feasible_count > 1000);
}

#[test]
fn quantities_of_any_magnitude_are_valid() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let mut generate_value = || (random.random::<u64>() >> random.random_range(1..64)).max(1);
    let mut feasible_count = 0;
    for index in 0..100_000 {
        let legs: Vec<_> = (0..3 + index % 6)
            .map(|_| LegLimits {
                lot_size: generate_value() >> 40,
                ..build_leg(limits::MAX_QUANTITY - generate_value() + 1, generate_value(), generate_value())
            })
            .collect();
        if let Some(quantities) = compute_quantities(&legs) {
            assert!(is_valid(&legs, &quantities), "{legs:?}");
            feasible_count += 1;
        }
    }
    assert!(feasible_count > 10_000);
}

#[test]
fn shares_the_surplus_equally() {
    let legs = [build_leg(1210, 1331, 1000), build_leg(5000, 1, 1), build_leg(5000, 1, 1)];
    assert_eq!(compute_quantities(&legs).unwrap()[..], [1210, 1100, 1000]);
}

#[test]
fn distinguishes_a_rate_product_of_one_from_slightly_less() {
    let (maximum, primes) = (limits::MAX_QUANTITY, [1_000_000_007, 998_244_353, 2_147_483_647]);
    let legs = [0, 1, 2].map(|index| build_leg(maximum, primes[index], primes[(index + 2) % 3]));
    assert_eq!(compute_quantities(&legs).unwrap()[..], primes.map(|prime| maximum / primes[2] * prime));
    let unit_leg = build_leg(maximum, 1, 1);
    assert_eq!(compute_quantities(&[unit_leg, unit_leg, build_leg(maximum, maximum - 1, maximum)]), None);
}

fn has_loop<'a>(book: &'a BookReplica, path: &[(&'a ReplicaOffer, LegLimits)]) -> bool {
    if let [(_, first), _, .., (last, _)] = path
        && first.want.good == last.give_good
        && compute_quantities(&path.iter().map(|leg| leg.1).collect::<Vec<_>>()).is_some()
    {
        return true;
    }
    let offers = book
        .iter()
        .map(|(_, offer)| offer)
        .filter(|offer| path.len() < 8 && path.iter().all(|leg| leg.0.member_id != offer.member_id));
    offers
        .flat_map(|offer| (0..offer.wants().len()).map(move |index| (offer, LegLimits::new(offer, index))))
        .filter(|(_, limits)| path.last().is_none_or(|last| last.0.give_good == limits.want.good))
        .any(|leg| has_loop(book, &[path, &[leg]].concat()))
}

fn clear_loop(solver: &mut Solver, legs: &[Leg]) {
    let version = solver.book().revision().next();
    let (mut terms, mut limits, mut changes) = (Vec::new(), Vec::new(), Vec::new());
    for leg in legs {
        let offer = solver.book().get_offer(leg.offer_id).unwrap();
        assert_eq!(leg.version, offer.version);
        limits.push(LegLimits::new(offer, leg.want_index as usize));
        terms.push(LegTerms {
            member_id: offer.member_id,
            give_good: offer.give_good,
            want: limits.last().map(|leg| leg.want),
        });
        let filled_quantity = offer.filled_quantity + leg.quantity;
        let status = if filled_quantity == offer.quantity { OfferStatus::Filled } else { OfferStatus::Open };
        changes.push(OfferChange::Progress { offer_id: leg.offer_id, version, filled_quantity, status });
        solver.release_offer(leg.offer_id);
    }
    check_ring(legs, &terms).unwrap();
    assert!(is_valid(&limits, &legs.iter().map(|leg| leg.quantity).collect::<Vec<_>>()));
    solver.apply_frame(&changes, version);
}

/// Returns the leg count of each cleared loop.
fn solve_until_idle(solver: &mut Solver) -> Vec<usize> {
    let mut leg_counts = Vec::new();
    while let RoundResult::Loops(loops) = solver.search_loops(|loop_count| loop_count >= 2) {
        for legs in loops {
            clear_loop(solver, &legs);
            leg_counts.push(legs.len());
        }
    }
    leg_counts
}

fn run_with_threads<T: Send>(thread_count: usize, function: impl FnOnce() -> T + Send) -> T {
    rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap().install(function)
}

/// Offers with consecutive ids form loops of three legs, and every offer competes with a third of the book.
fn build_ring_offer(offer_id: u64, version: Revision) -> Offer {
    Offer {
        offer_id: OfferId(offer_id),
        version,
        member_id: MemberId(offer_id),
        give_good: Good(offer_id as u32 % 3),
        quantity: 1,
        wants: [Want { good: Good((offer_id as u32 + 1) % 3), limit_give: 1, limit_receive: 1 }].into(),
        ..Offer::default()
    }
}

/// Returns the offers of the loops that are found while none is released.
fn reserve_until_idle(solver: &mut Solver) -> Vec<u64> {
    let mut offer_ids = Vec::new();
    while let RoundResult::Loops(loops) = solver.search_loops(|loop_count| loop_count >= 100) {
        offer_ids.extend(loops.iter().flatten().map(|leg| leg.offer_id.0));
    }
    offer_ids.sort_unstable();
    offer_ids
}

#[test]
fn concurrent_searches_reserve_each_offer_once() {
    let mut book = BookReplica::default();
    for offer_id in 0..1500 {
        book.insert_offer(&build_ring_offer(offer_id, Revision(0)));
    }
    let offer_ids = run_with_threads(4, || reserve_until_idle(&mut Solver::new(book, 0)));
    assert_eq!(offer_ids, Vec::from_iter(0..1500));
}

#[test]
fn reserved_loop_hides_no_loop_of_the_other_offers() {
    for released_ids in [[0, 1, 2], [3, 4, 5]] {
        let mut book = BookReplica::default();
        for offer_id in 0..6 {
            book.insert_offer(&build_ring_offer(offer_id, Revision(0)));
        }
        let mut solver = Solver::new(book, 0);
        assert_eq!(reserve_until_idle(&mut solver).len(), 6);
        released_ids.into_iter().for_each(|offer_id| solver.release_offer(OfferId(offer_id)));
        assert_eq!(reserve_until_idle(&mut solver), released_ids);
    }
}

#[test]
fn reservation_survives_an_edit_and_ends_with_a_closure() {
    let mut solver = Solver::new(BookReplica::default(), 0);
    let mut apply_and_search = |offer_ids: [u64; 3], build_change: fn(u64, Revision) -> OfferChange| {
        let version = solver.book().revision().next();
        solver.apply_frame(&offer_ids.map(|offer_id| build_change(offer_id, version)), version);
        reserve_until_idle(&mut solver)
    };
    let build_terms = |offer_id, version| OfferChange::Whole(build_ring_offer(offer_id, version));
    let build_closure = |offer_id, version| OfferChange::Progress {
        offer_id: OfferId(offer_id),
        version,
        filled_quantity: 0,
        status: OfferStatus::Cancelled,
    };
    assert_eq!(apply_and_search([0, 1, 2], build_terms), [0, 1, 2]);
    assert!(apply_and_search([0, 1, 2], build_terms).is_empty());
    assert!(apply_and_search([0, 1, 2], build_closure).is_empty());
    assert_eq!(apply_and_search([3, 4, 5], build_terms), [3, 4, 5]);
}

#[test]
fn leaves_no_loop_after_random_posts_and_edits() {
    let leg_counts = run_with_threads(1, assert_random_books_are_solved);
    assert!((3..=7).all(|count| leg_counts.contains(&count)), "{leg_counts:?}");
    run_with_threads(4, assert_random_books_are_solved);
}

/// Returns the leg counts of the cleared loops.
fn assert_random_books_are_solved() -> std::collections::BTreeSet<usize> {
    let mut leg_counts = std::collections::BTreeSet::new();
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut solver = Solver::new(BookReplica::default(), random.random());
        // Few goods give many parallel offers and repeated members; many goods give long loops.
        let good_count = random.random_range(if seed % 2 == 0 { 2..5 } else { 8..24 });
        let (offer_count, member_count) = if seed % 2 == 0 { (12, 5) } else { (24, 20) };
        for round in 0..300 {
            let LegLimits { remaining_quantity: quantity, lot_size, minimum_fill, .. } =
                generate_leg(&mut random);
            let version = solver.book().revision().next();
            let offer = Offer {
                offer_id: OfferId(random.random_range(0..offer_count)),
                member_id: MemberId(random.random_range(0..member_count)),
                give_good: Good(random.random_range(0..good_count)),
                wants: (0..random.random_range(1..3))
                    .map(|_| Want {
                        good: Good(random.random_range(0..good_count)),
                        ..generate_leg(&mut random).want
                    })
                    .collect(),
                version,
                quantity,
                lot_size,
                minimum_fill,
                ..Offer::default()
            };
            solver.apply_frame(&[OfferChange::Whole(offer)], version);
            if round % 30 == 29 {
                leg_counts.extend(solve_until_idle(&mut solver));
                assert!(!has_loop(solver.book(), &[]), "seed {seed}");
            }
        }
    }
    leg_counts
}

#[test]
fn sweep_clears_rings_of_three_to_eight_legs_only() {
    for leg_count in 1..=10 {
        let mut book = BookReplica::default();
        for index in 0..leg_count {
            let next = (index + 1) % leg_count;
            let wants =
                [Want { good: Good(next as u32), limit_give: index + 2, limit_receive: next + 2 }].into();
            book.insert_offer(&Offer {
                offer_id: OfferId(index),
                member_id: MemberId(index),
                give_good: Good(index as u32),
                quantity: 100,
                wants,
                ..Offer::default()
            });
        }
        let expected = if (3..=8).contains(&leg_count) { vec![leg_count as usize] } else { vec![] };
        assert_eq!(solve_until_idle(&mut Solver::new(book, 0)), expected);
    }
}

fn post_offer(solver: &mut Solver, offer: Offer) {
    let version = solver.book().revision().next();
    solver.apply_frame(&[OfferChange::Whole(Offer { version, ..offer })], version);
}

#[test]
fn becomes_idle_although_a_post_precedes_every_round() {
    let mut solver = Solver::new(BookReplica::default(), 0);
    solver.set_required_revision(Revision(3));
    let mut offer_ids = Vec::new();
    let is_idle = (0..1000).any(|offer_id| {
        // After the first ring, all offers exchange the same two goods in one direction.
        let offer = build_ring_offer(if offer_id < 3 { offer_id } else { 3 * offer_id }, Revision(0));
        post_offer(&mut solver, offer);
        let RoundResult::Loops(loops) = solver.search_loops(|_| false) else { return offer_id >= 3 };
        offer_ids.extend(loops.iter().flatten().map(|leg| leg.offer_id.0));
        false
    });
    assert!(is_idle && offer_ids.len() == 3, "is_idle {is_idle}, offer_ids {offer_ids:?}");
    assert!((Revision(3)..solver.book().revision()).contains(&solver.covered_revision()));

    for offer_id in [1, 2] {
        post_offer(&mut solver, build_ring_offer(9000 + offer_id, Revision(0)));
    }
    solver.set_required_revision(solver.book().revision());
    assert_eq!(reserve_until_idle(&mut solver).len(), 3);
    assert_eq!(solver.covered_revision(), solver.book().revision());
}

/// Posts or edits 24 offers of one member, which form no loop, so that the estimated value of `good` is the lowest.
fn lower_estimated_value(solver: &mut Solver, good: u32) {
    for index in 0..24 {
        let price = if index % 3 == good { 1 } else { 4 };
        let (give_good, want) = match index % 2 {
            0 => (Good(index % 3), Want { good: Good(9), limit_give: 1, limit_receive: price }),
            _ => (Good(9), Want { good: Good(index % 3), limit_give: price, limit_receive: 1 }),
        };
        let (offer_id, member_id) = (OfferId(100 + u64::from(index)), MemberId(100));
        post_offer(
            solver,
            Offer { offer_id, member_id, give_good, wants: [want].into(), quantity: 100, ..Offer::default() },
        );
    }
}

#[test]
fn edits_that_change_the_estimated_values_hide_no_loop_from_the_exhaustive_pass() {
    for (old_good, new_good) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let mut solver = Solver::new(BookReplica::default(), 0);
        (0..3).for_each(|offer_id| post_offer(&mut solver, build_ring_offer(offer_id, Revision(0))));
        (0..12).for_each(|_| lower_estimated_value(&mut solver, old_good));
        solver.set_required_revision(solver.book().revision());
        // The reserved loop keeps the exhaustive pass unfinished.
        assert_eq!(reserve_until_idle(&mut solver), [0, 1, 2]);
        (0..12).for_each(|_| lower_estimated_value(&mut solver, new_good));
        (0..3).for_each(|offer_id| solver.release_offer(OfferId(offer_id)));
        assert_eq!(reserve_until_idle(&mut solver), [0, 1, 2], "old_good {old_good}, new_good {new_good}");
    }
}

#[test]
fn scan_finds_a_loop_whose_generous_leg_is_far_from_the_last_post_before_the_sweep_does() {
    let build_offer = |offer_id: u64, give_good, good, limit_give| Offer {
        offer_id: OfferId(offer_id),
        member_id: MemberId(offer_id),
        give_good: Good(give_good),
        quantity: 1_000_000,
        wants: [Want { good: Good(good), limit_give, limit_receive: 100 }].into(),
        ..Offer::default()
    };
    // Each of the goods 0 to 7 has the value of a good that cannot be part of the loop, within a spread of 50%.
    let mut book = BookReplica::default();
    for offer_id in 0..100_000 {
        let goods = [100, offer_id as u32 / 2 % 8];
        book.insert_offer(&build_offer(
            offer_id,
            goods[offer_id as usize % 2],
            goods[1 - offer_id as usize % 2],
            50,
        ));
    }
    let mut solver = Solver::new(book, 0);
    for (leg_index, limit_give) in [(0, 145), (1, 95), (2, 95), (3, 95), (5, 95), (6, 95), (7, 95), (4, 95)] {
        let version = solver.book().revision().next();
        let offer = build_offer(200_000 + u64::from(leg_index), (leg_index + 1) % 8, leg_index, limit_give);
        solver.apply_frame(&[OfferChange::Whole(Offer { version, ..offer })], version);
        // These searches cover less than a tenth of the sweep.
        let call_count = std::sync::atomic::AtomicUsize::new(0);
        let should_stop = |_| call_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed) >= 1000;
        let RoundResult::Loops(loops) = run_with_threads(1, || solver.search_loops(should_stop)) else {
            panic!("idle")
        };
        assert_eq!(Vec::from_iter(loops.iter().map(Vec::len)), if leg_index == 4 { vec![8] } else { vec![] });
    }
}
