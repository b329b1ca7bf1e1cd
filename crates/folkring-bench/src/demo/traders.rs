//! Members who post, edit and cancel offers at prices near each good's usual value.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use folkring_client::{Client, Operation, v1};
use futures::future::join_all;
use rand::random_range;

const TRADE_INTERVAL: Duration = Duration::from_millis(50);
const WRITES_PER_INTERVAL: usize = 20;
const MEMBER_COUNT: u64 = 500;

/// The singular and plural name and the usual value. A good's id is its index.
pub(super) const GOODS: [(&str, &str, u64); 12] = [
    ("piano lesson", "piano lessons", 40),
    ("vegetable box", "vegetable boxes", 25),
    ("bike repair", "bike repairs", 50),
    ("haircut", "haircuts", 30),
    ("honey jar", "honey jars", 10),
    ("dog walk", "dog walks", 15),
    ("tax return", "tax returns", 90),
    ("sourdough loaf", "sourdough loaves", 6),
    ("yoga class", "yoga classes", 18),
    ("firewood bundle", "firewood bundles", 12),
    ("wool scarf", "wool scarves", 35),
    ("airport ride", "airport rides", 45),
];

pub(super) async fn run_traders(client: Client, duration: Duration) -> Result<()> {
    let started_at = Instant::now();
    let mut offers = Vec::new();
    while started_at.elapsed() < duration {
        let writes: Vec<_> =
            (0..WRITES_PER_INTERVAL).map(|_| client.write(generate_operation(&mut offers))).collect();
        for result in join_all(writes).await {
            // A solver may have filled the offer first.
            let is_expected =
                result.outcome() == v1::Outcome::Committed || result.reason() == v1::Reason::OfferClosed;
            ensure!(is_expected, "a trader's write failed: {}", result.message);
            offers.extend(
                result.offer.filter(|offer| offer.status() == v1::OfferStatus::Open).map(|offer| *offer),
            );
        }
        tokio::time::sleep(TRADE_INTERVAL).await;
    }
    Ok(())
}

fn generate_operation(offers: &mut Vec<v1::Offer>) -> Operation {
    if offers.is_empty() || rand::random_bool(0.7) {
        let give_good = random_range(0..GOODS.len() as u32);
        return Operation::Post(v1::PostOfferRequest {
            member_id: random_range(1..=MEMBER_COUNT),
            give_good,
            quantity: random_range(100..400) / GOODS[give_good as usize].2,
            wants: vec![generate_want(give_good)],
            ..Default::default()
        });
    }
    let v1::Offer { offer_id, member_id, give_good, .. } = offers.swap_remove(random_range(0..offers.len()));
    if rand::random_bool(0.5) {
        Operation::Edit(v1::EditOfferRequest {
            offer_id,
            member_id,
            wants: vec![generate_want(give_good)],
            ..Default::default()
        })
    } else {
        Operation::Cancel(v1::CancelOfferRequest { offer_id, member_id, ..Default::default() })
    }
}

/// Each good's owners want one of the next four goods, so no two members can swap directly.
fn generate_want(give_good: u32) -> v1::Want {
    let good = (give_good + random_range(1..=4)) % GOODS.len() as u32;
    v1::Want {
        good,
        limit_give: GOODS[good as usize].2 * random_range(80..130),
        limit_receive: GOODS[give_good as usize].2 * 100,
    }
}
