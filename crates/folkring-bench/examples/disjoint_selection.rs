//! Compares arrival order with choosing a largest disjoint set of loops in each batch, in virtual time against
//! the serial reference. `journal/arrival-order.md` has the results.
//!
//! `cargo run --release -p folkring-bench --example disjoint_selection WORKLOAD.toml SCALE INTERVAL_MS`

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail};
use folkring_bench::system::{FeedFrame, Link, Reader, Request, ResponseSender, Sender, SnapshotChunk};
use folkring_bench::{ReferenceSystem, RunOptions, System, Workload, run_wrapped_reference};
use folkring_checker::event::Operation;
use futures::stream::BoxStream;
use parking_lot::Mutex;

#[derive(Debug, Default)]
struct Totals {
    clearable_count: usize,
    arrival_count: usize,
    greedy_count: usize,
    upper_bound: usize,
}

#[derive(Clone)]
struct BatchingSystem {
    reference: ReferenceSystem,
    interval_us: u64,
    reorders: bool,
    totals: Arc<Mutex<Totals>>,
}

struct BatchingLink {
    system: BatchingSystem,
    inner: Box<dyn Link>,
    responses: ResponseSender,
    proposals: Vec<(u64, u128, Sender, Operation)>,
    next_batch_us: u64,
}

impl System for BatchingSystem {
    fn open_link(&self, senders: &[Sender], responses: ResponseSender) -> Result<Box<dyn Link>> {
        let inner = self.reference.open_link(senders, responses.clone())?;
        Ok(Box::new(BatchingLink {
            system: self.clone(),
            inner,
            responses,
            proposals: Vec::new(),
            next_batch_us: 0,
        }))
    }

    fn follow_feed(&self, reader: Reader, after_revision: u64) -> BoxStream<'static, Result<FeedFrame>> {
        self.reference.follow_feed(reader, after_revision)
    }

    fn read_snapshot(
        &self,
        reader: Reader,
        revision: Option<u64>,
    ) -> BoxStream<'static, Result<SnapshotChunk>> {
        self.reference.read_snapshot(reader, revision)
    }
}

impl Link for BatchingLink {
    fn submit_batch(&mut self, batch: &[Request<'_>]) {
        for &request @ Request { tag, id, sender, operation, .. } in batch {
            match operation {
                Operation::Propose { .. } => self.proposals.push((tag, id, sender, operation.clone())),
                _ => self.inner.submit_batch(&[request]),
            }
        }
        if self.responses.get_time_us() < self.next_batch_us {
            return;
        }
        self.next_batch_us = self.responses.get_time_us() + self.system.interval_us;
        let proposals = std::mem::take(&mut self.proposals);
        let (clearable, mut losers): (Vec<_>, Vec<_>) = (proposals.iter())
            .map(|&(tag, id, sender, ref operation)| Request {
                tag,
                id,
                sender,
                avoids_usual_server: false,
                operation,
            })
            .partition(|request| self.system.reference.is_clearable(request.operation));
        let winners = self.system.select_winners(&clearable);
        for (request, is_winner) in clearable.into_iter().zip(winners) {
            if is_winner { self.inner.submit_batch(&[request]) } else { losers.push(request) }
        }
        self.inner.submit_batch(&losers);
    }
}

impl BatchingSystem {
    fn select_winners(&self, loops: &[Request]) -> Vec<bool> {
        let mut loops_by_offer: BTreeMap<u64, Vec<usize>> = BTreeMap::new();
        for (index, request) in loops.iter().enumerate() {
            let Operation::Propose { legs, .. } = request.operation else { continue };
            legs.iter().for_each(|leg| loops_by_offer.entry(leg.offer_id).or_default().push(index));
        }
        let cliques: Vec<_> = loops_by_offer.into_values().collect();
        let mut conflicts = vec![Vec::new(); loops.len()];
        for clique in &cliques {
            clique.iter().for_each(|&index| conflicts[index].extend(clique));
        }
        for others in &mut conflicts {
            others.sort_unstable();
            others.dedup();
        }
        let arrival = select_sets(&conflicts, |index, _, is_open| is_open[index].then_some(index));
        let greedy =
            select_sets(&conflicts, |index, open_count, is_open| is_open[index].then_some(open_count));
        // At most one loop per offer can win, so any offers that cover all loops bound the optimum.
        let cover =
            select_sets(&cliques, |_, open_count, _| (open_count > 0).then(|| usize::MAX - open_count));
        let mut totals = self.totals.lock();
        totals.clearable_count += loops.len();
        totals.arrival_count += arrival.len();
        totals.greedy_count += greedy.len();
        totals.upper_bound += cover.len();
        let winners = if self.reorders { greedy } else { arrival };
        (0..loops.len()).map(|index| winners.contains(&index)).collect()
    }
}

/// Repeatedly selects the set of lowest cost and closes its loops. `compute_cost` receives the set's index, its
/// number of open loops and each loop's state, and returns `None` for a set that can never be selected again.
fn select_sets(
    sets: &[Vec<usize>],
    compute_cost: impl Fn(usize, usize, &[bool]) -> Option<usize>,
) -> Vec<usize> {
    let mut is_open = vec![true; sets.iter().flatten().max().map_or(0, |last| last + 1)];
    let (mut selected, mut costs) = (Vec::new(), (0..sets.len()).map(|index| (0, index)).collect::<Vec<_>>());
    loop {
        costs.retain_mut(|(cost, index)| {
            let open_count = sets[*index].iter().filter(|&&member| is_open[member]).count();
            compute_cost(*index, open_count, &is_open).map(|new_cost| *cost = new_cost).is_some()
        });
        let Some(&(_, index)) = costs.iter().min() else { return selected };
        sets[index].iter().for_each(|&member| is_open[member] = false);
        selected.push(index);
    }
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, path, scale, interval_ms] = &arguments[..] else {
        bail!("usage: disjoint_selection WORKLOAD.toml SCALE INTERVAL_MS")
    };
    let workload = Workload::parse(&std::fs::read_to_string(path)?, &[])?;
    let options = RunOptions {
        scale: scale.parse()?,
        warmup_s: Some(10.0),
        duration_s: Some(10.0),
        ..RunOptions::default()
    };
    for reorders in [false, true] {
        let (totals, interval_us) = (Arc::<Mutex<Totals>>::default(), interval_ms.parse::<u64>()? * 1_000);
        let wrap = |reference| BatchingSystem { reference, interval_us, reorders, totals: totals.clone() };
        let rates = run_wrapped_reference(&workload, &options, wrap)?;
        println!("reorders {reorders}: {:.1} cleared per second, {:?}", rates.cleared_per_s, totals.lock());
    }
    Ok(())
}
