//! Compares the optimizer's plans with brute force, and checks them with the book's own rules.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use folkring_book::*;
use folkring_client::replica::BookReplica;
use folkring_solver::{Objective, Plan, plan_loops};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// `wants` holds each alternative's good, `limit_give` and `limit_receive`.
fn build_offer(member_id: u64, give_good: u32, quantity: u64, wants: &[(u32, u64, u64)]) -> Offer {
    let wants = wants.iter().map(|&(good, limit_give, limit_receive)| Want {
        good: Good(good),
        limit_give,
        limit_receive,
    });
    Offer {
        member_id: MemberId(member_id),
        give_good: Good(give_good),
        quantity,
        wants: wants.collect(),
        ..Offer::default()
    }
}

/// An offer's id is its index. Checks the plan with the loops of each batch in reverse order.
fn plan_offers(offers: &[Offer], objective: Objective, duration: Duration) -> (Plan, f64) {
    let mut book = BookReplica::default();
    for (offer_id, offer) in (0..).zip(offers) {
        book.insert_offer(&Offer { offer_id: OfferId(offer_id), ..offer.clone() });
    }
    let pool = rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap();
    let plan = pool.install(|| plan_loops(book, objective, Instant::now() + duration, &Default::default()));
    let mut states = Vec::from_iter(offers.iter().map(|offer| OfferState {
        quantity: offer.quantity,
        lot_size: offer.lot_size,
        minimum_fill: offer.minimum_fill,
        ..OfferState::default()
    }));
    let mut surplus = 0.0;
    for legs in plan.batches.iter().flat_map(|batch| batch.iter().rev()).map(|planned| &planned.legs) {
        assert!((3..=8).contains(&legs.len()));
        let mut terms = Vec::new();
        for (leg, giver) in legs.iter().zip(legs.iter().cycle().skip(legs.len() - 1)) {
            let (offer, state) = (&offers[leg.offer_id.0 as usize], &mut states[leg.offer_id.0 as usize]);
            let want = offer.wants[leg.want_index as usize];
            terms.push(LegTerms { member_id: offer.member_id, give_good: offer.give_good, want: Some(want) });
            *state = state
                .apply_operation(&StateOperation::OwnerFill { quantity: leg.quantity }, Revision(1), 0)
                .unwrap()
                .unwrap();
            let demanded = leg.quantity as f64 * want.limit_receive as f64 / want.limit_give as f64;
            surplus += (giver.quantity as f64 - demanded) * plan.values[&want.good.0];
        }
        check_ring(legs, &terms).unwrap();
    }
    let traded_count = states.iter().filter(|state| state.filled_quantity > 0).count();
    let expected = if objective == Objective::Trades { traded_count as f64 } else { surplus };
    let result = objective.evaluate_loops(plan.batches.iter().flatten());
    assert!((result - expected).abs() <= 1e-6 * expected.max(1.0), "{result} differs from {expected}");
    assert!(result <= plan.upper_bound + 1e-6, "{result} exceeds the bound {}", plan.upper_bound);
    (plan, result)
}

const UNLIMITED: Duration = Duration::from_secs(600);

/// Offer `i` gives one item of good `i`. Returns the most offers in `available`, a bit set, that can trade.
fn count_max_trades(offers: &[Offer], available: u32, known: &mut BTreeMap<u32, u32>) -> u32 {
    if let Some(&count) = known.get(&available).or((available == 0).then_some(&0)) {
        return count;
    }
    let first = available.trailing_zeros();
    let (mut best, mut paths) = (count_max_trades(offers, available ^ 1 << first, known), vec![vec![first]]);
    while let Some(path) = paths.pop() {
        let rest = path.iter().fold(available, |rest, index| rest ^ 1 << index);
        for want in offers[path[path.len() - 1] as usize].wants.iter() {
            let member_id = offers[want.good.0 as usize].member_id;
            if want.good.0 == first && path.len() >= 3 {
                best = best.max(path.len() as u32 + count_max_trades(offers, rest, known));
            } else if rest & 1 << want.good.0 != 0
                && path.len() < 8
                && path.iter().all(|&index| offers[index as usize].member_id != member_id)
            {
                paths.push([&path[..], &[want.good.0]].concat());
            }
        }
    }
    known.insert(available, best);
    best
}

#[test]
fn trades_equal_the_optimum_of_small_barter_events() {
    let mut total_count = 0;
    for seed in 0..20 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let offers = Vec::from_iter((0..18).map(|good| {
            let wants = [(); 3].map(|()| (random.random_range(0..18), 1, 1));
            build_offer(random.random_range(0..14), good, 1, &wants)
        }));
        let expected = count_max_trades(&offers, (1 << 18) - 1, &mut BTreeMap::new());
        assert_eq!(plan_offers(&offers, Objective::Trades, UNLIMITED).1, f64::from(expected), "seed {seed}");
        total_count += expected;
    }
    assert!(total_count > 200);
}

fn generate_priced_offers(seed: u64, offer_count: usize, constraint_probability: f64) -> Vec<Offer> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    Vec::from_iter((0..offer_count).map(|_| {
        let give_good = random.random_range(1..=12);
        let wants = [(); 2].map(|()| {
            let good = random.random_range(1..=12);
            (good, u64::from(good) * random.random_range(80..110), u64::from(give_good) * 100)
        });
        let quantity = random.random_range(1000..10_000);
        let [lot_size, minimum_fill] = [quantity / 10, quantity].map(|maximum| {
            u64::from(random.random_bool(constraint_probability)) * random.random_range(1..maximum)
        });
        Offer {
            lot_size,
            minimum_fill,
            ..build_offer(random.random_range(0..200), give_good, quantity, &wants)
        }
    }))
}

#[test]
fn surplus_approaches_the_upper_bound() {
    let offers = generate_priced_offers(1, 400, 0.0);
    let (plan, result) = plan_offers(&offers, Objective::Surplus, UNLIMITED);
    assert!(result >= 0.95 * plan.upper_bound, "{result} of {}", plan.upper_bound);
    assert_eq!(plan.truncated_search_count, 0);
}

#[test]
fn plans_respect_lots_and_minimum_fills_in_any_order_within_a_batch() {
    let mut max_batch_count = 0;
    for (seed, objective) in (0..4).zip([Objective::Surplus, Objective::Trades].into_iter().cycle()) {
        let (plan, result) = plan_offers(&generate_priced_offers(seed, 60, 0.5), objective, UNLIMITED);
        assert!(result > 0.0);
        max_batch_count = plan.batches.len().max(max_batch_count);
    }
    assert!(max_batch_count > 1);
}

#[test]
fn large_offer_serves_many_loops_and_counts_once() {
    let mut offers = vec![build_offer(0, 0, 4, &[(2, 1, 1)])];
    for member_id in 1..=5 {
        offers.extend([
            build_offer(member_id, 1, 3, &[(0, 1, 1)]),
            build_offer(member_id + 10, 2, 3, &[(1, 1, 1)]),
        ]);
    }
    assert_eq!(plan_offers(&offers, Objective::Trades, UNLIMITED).1, 9.0);
}

#[test]
fn book_without_surplus_gets_the_most_trades() {
    // Offers 0 to 2 form a loop that excludes the loop of all eight.
    let mut offers =
        Vec::from_iter((0..8).map(|good| build_offer(good.into(), good, 1, &[((good + 1) % 8, 1, 1)])));
    offers[2] = build_offer(2, 2, 1, &[(0, 1, 1), (3, 1, 1)]);
    let (plan, result) = plan_offers(&offers, Objective::Surplus, UNLIMITED);
    assert_eq!((result, plan.open_offer_count), (0.0, 0));
}

#[test]
fn chain_of_one_member_changes_neither_the_values_nor_the_bound() {
    let mut offers = generate_priced_offers(2, 30, 0.0);
    let (expected, _) = plan_offers(&offers, Objective::Surplus, UNLIMITED);
    let goods = [1, 100, 101, 102, 1];
    offers.extend(goods.windows(2).map(|pair| build_offer(999, pair[0], 1 << 40, &[(pair[1], 1000, 1)])));
    let (actual, _) = plan_offers(&offers, Objective::Surplus, UNLIMITED);
    assert_eq!((actual.values, actual.upper_bound), (expected.values, expected.upper_bound));
}

#[test]
fn terms_of_any_magnitude_give_a_valid_plan_and_a_finite_bound() {
    for seed in 0..8 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let offers = Vec::from_iter((0..24).map(|member_id| {
            let [quantity, give, receive] =
                [(); 3].map(|()| (random.random::<u64>() >> random.random_range(1..64)).max(1));
            build_offer(
                member_id,
                random.random_range(0..5),
                quantity,
                &[(random.random_range(0..5), give, receive)],
            )
        }));
        let objective = if seed % 2 == 0 { Objective::Surplus } else { Objective::Trades };
        assert!(plan_offers(&offers, objective, UNLIMITED).0.upper_bound.is_finite());
    }
}

#[test]
fn empty_book_and_passed_deadline_give_an_empty_plan() {
    for objective in [Objective::Trades, Objective::Surplus] {
        let (plan, _) = plan_offers(&[], objective, UNLIMITED);
        assert_eq!((plan.batches.len(), plan.upper_bound, plan.truncated_search_count), (0, 0.0, 0));
        assert!(plan.upper_bound.is_sign_positive(), "the report would show an upper_bound of -0");
        let (plan, _) = plan_offers(&generate_priced_offers(3, 50, 0.0), objective, Duration::ZERO);
        assert_eq!((plan.batches.len(), plan.truncated_search_count), (0, 50));
        assert!(plan.upper_bound > 0.0);
    }
}
