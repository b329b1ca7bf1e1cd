//! Measures the solver without a cluster: `feed_benchmark [OFFER_COUNT] [MAX_MARGIN]`.
//!
//! The initial offers ask 0 to 10% more than they give, so they form no loop. Posts and edits concede up to
//! `MAX_MARGIN`. Times are the CPU time of one thread (Linux only).

mod market;

use std::sync::atomic::{AtomicU64, Ordering};

use folkring_book::*;
use folkring_client::replica::BookReplica;
use folkring_solver::{RoundResult, Solver};
use market::generate_offer;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const FRAME_COUNT: u64 = 5000;
/// One millisecond of the headline load: 12 posts, 7 edits, 12 closures and 29 partial fills.
const CHANGES_PER_FRAME: u64 = 60;
const SEEDS_PER_FRAME: u64 = 19;

fn read_cpu_seconds() -> f64 {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    text.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
}

fn print_phase(name: &str, start_seconds: f64) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let memory = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
    println!("{name}: {:.2} s, {memory}", read_cpu_seconds() - start_seconds);
}

fn main() {
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global().unwrap();
    let mut offer_count: u64 = std::env::args().nth(1).map_or(6_000_000, |text| text.parse().unwrap());
    let max_margin: f64 = std::env::args().nth(2).map_or(0.02, |text| text.parse().unwrap());
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut book = BookReplica::default();
    for offer_id in 0..offer_count {
        book.insert_offer(&generate_offer(&mut random, offer_id, Revision(0), 0.0));
    }
    print_phase("generate and load the replica", 0.0);
    let start_seconds = read_cpu_seconds();
    let mut solver = Solver::new(book, 0);
    print_phase("build the graph", start_seconds);

    for (name, seed_count) in [("apply and search 5 s of feed", SEEDS_PER_FRAME), ("apply 5 s of feed", 0)] {
        let (start_seconds, mut loop_count) = (read_cpu_seconds(), 0);
        for _ in 0..FRAME_COUNT {
            let version = solver.book().revision().next();
            let generate_change = |index| {
                offer_count += u64::from(index < 12);
                let offer_id = if index < 12 { offer_count } else { random.random_range(0..offer_count) };
                if index < SEEDS_PER_FRAME {
                    return OfferChange::Whole(generate_offer(&mut random, offer_id, version, max_margin));
                }
                let status = if index < 31 { OfferStatus::Filled } else { OfferStatus::Open };
                OfferChange::Progress { offer_id: OfferId(offer_id), version, filled_quantity: 1, status }
            };
            solver.apply_frame(&(0..CHANGES_PER_FRAME).map(generate_change).collect::<Vec<_>>(), version);
            let search_count = AtomicU64::new(0);
            let should_stop = |_| search_count.fetch_add(1, Ordering::Relaxed) >= seed_count;
            let RoundResult::Loops(loops) = solver.search_loops(should_stop) else { continue };
            for legs in loops {
                loop_count += 1;
                legs.iter().for_each(|leg| solver.release_offer(leg.offer_id));
                let (offer_id, version) = (legs[legs.len() - 1].offer_id, solver.book().revision().next());
                solver.apply_frame(
                    &[OfferChange::Progress {
                        offer_id,
                        version,
                        filled_quantity: 1,
                        status: OfferStatus::Filled,
                    }],
                    version,
                );
            }
        }
        print_phase(&format!("{name} ({loop_count} loops)"), start_seconds);
    }
}
