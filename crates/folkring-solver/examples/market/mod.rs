//! Synthetic offers for the benchmarks. Goods have Zipf popularity and hidden values.

use folkring_book::{Good, MemberId, Offer, OfferId, Revision, Want};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

/// The logarithm of the value given over the value received is uniform between -0.1 and `max_margin`.
pub fn generate_offer(random: &mut ChaCha8Rng, offer_id: u64, version: Revision, max_margin: f64) -> Offer {
    let [give_good, good] = [(); 2].map(|()| Good(random.random_range(0.87..6.31f64).powi(5).round() as u32));
    let get_value = |good: Good| f64::from(1000 + good.0.wrapping_mul(2_654_435_761) % 100_000);
    let limit_give = (get_value(good) * random.random_range(-0.1..max_margin).exp()) as u64;
    Offer {
        offer_id: OfferId(offer_id),
        version,
        member_id: MemberId(random.random_range(0..3_000_000)),
        give_good,
        quantity: random.random_range(1000..50_000),
        wants: [Want { good, limit_give, limit_receive: get_value(give_good) as u64 }].into(),
        ..Offer::default()
    }
}
