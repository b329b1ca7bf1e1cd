//! Measures `solve --maximize` without a cluster: `optimizer_benchmark FILE.csv trades|surplus SECONDS`.
//!
//! The file has the columns of `benchmarks/static_books.py`, of which the last two are optional. Prints the plan as JSON.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use folkring_book::{Good, MemberId, Offer, OfferId, Want};
use folkring_client::replica::BookReplica;
use folkring_solver::{Objective, plan_loops};

fn read_book(path: &str) -> BookReplica {
    let mut offers = BTreeMap::<u64, Offer>::new();
    for line in std::fs::read_to_string(path).expect("FILE is readable").lines().skip(1) {
        let cells = Vec::from_iter(line.split(',').map(|cell| cell.parse().unwrap_or(0)).chain([0, 0]));
        let offer = offers.entry(cells[0]).or_insert_with(|| Offer {
            offer_id: OfferId(cells[0]),
            member_id: MemberId(cells[1]),
            give_good: Good(cells[2] as u32),
            quantity: cells[3],
            lot_size: cells[7],
            minimum_fill: cells[8],
            ..Offer::default()
        });
        let want = Want { good: Good(cells[4] as u32), limit_give: cells[5], limit_receive: cells[6] };
        offer.wants = offer.wants.iter().copied().chain([want]).collect();
    }
    let mut book = BookReplica::default();
    offers.values().for_each(|offer| _ = book.insert_offer(offer));
    book
}

fn main() {
    let [_, path, objective, seconds] = &Vec::from_iter(std::env::args())[..] else {
        return eprintln!("usage: optimizer_benchmark FILE.csv trades|surplus SECONDS");
    };
    let objective = if objective == "trades" { Objective::Trades } else { Objective::Surplus };
    let book = read_book(path);
    let started_at = Instant::now();
    let deadline = started_at + Duration::from_secs_f64(seconds.parse().expect("SECONDS is a number"));
    let plan = plan_loops(book, objective, deadline, &Default::default());
    let loops = Vec::from_iter(plan.batches.iter().flatten());
    let (result, upper_bound) = (objective.evaluate_loops(loops.iter().copied()), plan.upper_bound);
    let (share, elapsed) = (100.0 * result / upper_bound, started_at.elapsed());
    eprintln!(
        "{result:.5e} of at most {upper_bound:.5e} ({share:.1}%), {} loops, {elapsed:.1?}",
        loops.len()
    );
    let legs = Vec::from_iter(loops.iter().map(|planned| &planned.legs));
    println!("{}", serde_json::json!({"loops": legs, "values": plan.values}));
}
