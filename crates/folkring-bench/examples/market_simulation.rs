//! Runs one solver on the market of `folkring bench-market` without a cluster, in CPU time, so that a busy machine does
//! not change the result. One real thread does all the work; the time of its searches is divided by `--thread-count`.

use std::collections::VecDeque;
use std::time::Instant;

use clap::Parser;
use folkring_bench::market::{MarketOptions, Observer, TraderAction, Traders};
use folkring_book::{Leg, Offer, OfferChange, OfferId, OfferStatus, Revision};
use folkring_client::replica::BookReplica;
use folkring_solver::{MIN_ROUND_DURATION, RoundResult, Solver};
use rustix::time::{ClockId, clock_gettime};

const PROPOSAL_LATENCY_MS: f64 = 10.0;
const WARMUP_MS: u64 = 3000;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    market: MarketOptions,
    #[arg(long, default_value_t = 4)]
    thread_count: u32,
}

/// Returns the result and the CPU time in milliseconds.
fn time_call<T>(function: impl FnOnce() -> T) -> (T, f64) {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    let result = function();
    let elapsed = clock_gettime(ClockId::ThreadCPUTime) - start;
    (result, elapsed.tv_sec as f64 * 1e3 + elapsed.tv_nsec as f64 / 1e6)
}

fn post_offer(traders: &mut Traders, offer: Offer, version: Revision) -> Offer {
    traders.record_post(OfferId(version.0), offer.member_id, offer.give_good);
    Offer { offer_id: OfferId(version.0), version, ..offer }
}

/// Returns no change if the offer has closed.
fn execute_action(action: TraderAction, traders: &mut Traders, book: &BookReplica) -> Option<OfferChange> {
    let version = book.revision().next();
    Some(match action {
        TraderAction::Post(offer) => OfferChange::Whole(post_offer(traders, offer, version)),
        TraderAction::Edit(offer_id, member_id, wants) => {
            let old = book.get_offer(offer_id)?;
            let (give_good, quantity, filled_quantity) = (old.give_good, old.quantity, old.filled_quantity);
            let offer = Offer {
                offer_id,
                version,
                member_id,
                give_good,
                quantity,
                filled_quantity,
                wants,
                ..Offer::default()
            };
            OfferChange::Whole(offer)
        }
        TraderAction::Cancel(offer_id, _) => {
            let filled_quantity = book.get_offer(offer_id)?.filled_quantity;
            OfferChange::Progress { offer_id, version, filled_quantity, status: OfferStatus::Cancelled }
        }
    })
}

fn is_current(book: &BookReplica, legs: &[Leg]) -> bool {
    legs.iter().all(|leg| book.get_offer(leg.offer_id).is_some_and(|offer| offer.version == leg.version))
}

fn simulate_market(Arguments { market, thread_count }: Arguments) {
    let (mut traders, mut book) = (Traders::new(&market), BookReplica::default());
    for version in 1..=market.offer_count {
        let offer = traders.draw_initial_offer();
        book.insert_offer(&post_offer(&mut traders, offer, Revision(version)));
    }
    book.advance_revision(Revision(market.offer_count));
    let (mut solver, build_ms) = time_call(|| Solver::new(book, 0));
    let (mut observer, mut proposals) = (Observer::default(), VecDeque::<(f64, Vec<Leg>)>::new());
    let (mut time_ms, mut feed_ms) = (0.0, 0.0);
    while (time_ms as u64) < WARMUP_MS + market.measured_ms() {
        let (now_ms, earlier_feed_ms) = (time_ms as u64, feed_ms);
        observer.is_measuring = now_ms >= WARMUP_MS;
        let mut changes = Vec::new();
        for action in traders.take_due_actions(now_ms, now_ms.saturating_sub(WARMUP_MS)) {
            let Some(change) = execute_action(action, &mut traders, solver.book()) else { continue };
            let version = solver.book().revision().next();
            feed_ms += time_call(|| solver.apply_frame(std::slice::from_ref(&change), version)).1;
            changes.push(change);
        }
        while let Some((_, legs)) = proposals.pop_front_if(|(due_ms, _)| *due_ms <= time_ms) {
            if is_current(solver.book(), &legs) {
                let (fills, clear_ms) = time_call(|| solver.clear_loop(&legs));
                changes.extend(fills);
                feed_ms += clear_ms;
            }
            legs.iter().for_each(|leg| solver.release_offer(leg.offer_id));
        }
        observer.record_changes(&changes, now_ms);
        let started_at = Instant::now();
        let should_stop = |_| started_at.elapsed() >= MIN_ROUND_DURATION * thread_count;
        let (result, search_ms) = time_call(|| solver.search_loops(should_stop));
        time_ms += feed_ms - earlier_feed_ms + search_ms / f64::from(thread_count);
        match result {
            RoundResult::Loops(loops) => {
                proposals.extend(loops.into_iter().map(|legs| (time_ms + PROPOSAL_LATENCY_MS, legs)))
            }
            RoundResult::Idle => time_ms += 0.5,
        }
    }
    println!("The graph took {build_ms:.0} ms, and the feed {:.0}% of the time.", 100.0 * feed_ms / time_ms);
    println!("{}", observer.summarize());
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    arguments.market.validate()?;
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global()?;
    simulate_market(arguments);
    Ok(())
}
