//! Measures `solve --until-idle` without a cluster: `RAYON_NUM_THREADS=N idle_benchmark [OFFER_COUNT]`.
//!
//! One offer in a hundred gives more value than it asks. Every found loop clears at once.

mod market;

use std::time::Instant;

use folkring_book::Revision;
use folkring_client::replica::BookReplica;
use folkring_solver::{MIN_ROUND_DURATION, RoundResult, Solver};
use market::generate_offer;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// Ends the round as `run_solver` does on a quiet book.
fn run_round(solver: &mut Solver) -> RoundResult {
    let started_at = Instant::now();
    solver.search_loops(|loop_count| loop_count > 0 && started_at.elapsed() >= MIN_ROUND_DURATION)
}

fn main() -> Result<(), std::num::ParseIntError> {
    let offer_count: u64 = std::env::args().nth(1).map_or(Ok(100_000), |text| text.parse())?;
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut book = BookReplica::default();
    for offer_id in 0..offer_count {
        let max_margin = if offer_id % 50 == 0 { 0.1 } else { 0.0 };
        book.insert_offer(&generate_offer(&mut random, offer_id, Revision(0), max_margin));
    }
    let started_at = Instant::now();
    let (mut solver, mut loop_count) = (Solver::new(book, 0), 0);
    println!("built the graph in {:.2?}", started_at.elapsed());
    while let RoundResult::Loops(loops) = run_round(&mut solver) {
        loop_count += loops.len();
        loops.iter().for_each(|legs| _ = solver.clear_loop(legs));
    }
    let (elapsed, truncated_count) = (started_at.elapsed(), solver.truncated_search_count());
    println!("idle after {elapsed:.2?}: {loop_count} loops, {truncated_count} truncated searches");
    Ok(())
}
