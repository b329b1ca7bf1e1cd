//! Estimates how long a committed write waits for the shards under each rule that could replace the dependency copies.
//!
//! The transactions, their slots and their dependencies come from a recorded history. The storage machines are simulated:
//! each loses a share of its time in stalls, and processes one entry per tick. The shares are measured, but the length of a
//! stall and the work per entry are not, so several values are tried. No other stage of the write path is included.
//!
//! Usage: `acknowledgement_estimate HISTORY`

use anyhow::{Context, Result};
use folkring_book::{Revision, SLOT_COUNT, StateOperation};
use folkring_wide_path::trace::{Trace, Write};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;

/// The stolen share of a machine's runnable time by quantile, measured on 165 busy one-core machines. The ends are assumed.
const STOLEN_SHARES: [(f64, f64); 6] =
    [(0.0, 0.0), (0.5, 0.06), (0.9, 0.32), (0.915, 0.35), (0.99, 0.62), (1.0, 0.71)];
const SYNC_MS: f64 = 1.0;
/// After this time hints let the stable revision pass a lagging shard.
const HINT_DELAY_MS: f64 = 300.0;
/// Each draws new machines, and replays `SAMPLE_MS` of the trace.
const CLUSTER_COUNT: usize = 3_000;
const SAMPLE_MS: f64 = 2_000.0;
/// Only one transaction in this many is evaluated.
const SAMPLE_STEP: usize = 29;

struct Transaction {
    /// Since the first one, at the mean rate.
    time_ms: f64,
    is_loop: bool,
    /// Of its offers and its id.
    slots: Vec<usize>,
    /// The indexes of the transactions whose versions it replaces.
    predecessors: Vec<usize>,
    /// It has no change, so it depends on every earlier revision.
    depends_on_all: bool,
}

fn list_transactions(trace: &Trace, random: &mut ChaCha8Rng) -> Vec<Transaction> {
    let commits = trace.list_commits();
    let duration_us = trace.writes[trace.writes.len() - 1].sent_at_us - trace.writes[0].sent_at_us;
    let interval_ms = duration_us as f64 / 1e3 / commits.len() as f64;
    let (mut states, mut last_writers) = (trace.posts.clone(), FxHashMap::default());
    let convert_commit = |(index, &(revision, write)): (usize, &(Revision, &Write))| {
        let (mut predecessors, mut depends_on_all) = (Vec::new(), false);
        for (offer_id, operation) in &write.operations {
            let state = states.get_mut(offer_id).expect("the history has every post");
            match state.apply_operation(operation, revision, 0).expect("the history is serial") {
                Some(next) => {
                    *state = next;
                    predecessors.extend(last_writers.insert(*offer_id, index));
                }
                None => depends_on_all = *operation == StateOperation::Cancel,
            }
        }
        let id_slot = write.is_loop().then(|| random.random_range(0..SLOT_COUNT));
        let slots =
            write.operations.iter().map(|(offer_id, _)| offer_id.slot().index()).chain(id_slot).collect();
        Transaction {
            time_ms: index as f64 * interval_ms,
            is_loop: write.is_loop(),
            slots,
            predecessors,
            depends_on_all,
        }
    };
    commits.iter().enumerate().map(convert_commit).collect()
}

/// Prints the shares that depend on a transaction of the last `delay_ms`, and the share that today's rule would copy.
fn print_dependencies(transactions: &[Transaction], delay_ms: f64) {
    let is_unstable = |index: usize, time_ms: f64| transactions[index].time_ms + delay_ms > time_ms;
    let [loop_percent, trader_percent] = [true, false].map(|is_loop| {
        let selected = transactions.iter().filter(|transaction| transaction.is_loop == is_loop);
        let dependent = selected.clone().filter(|transaction| {
            transaction.depends_on_all
                || transaction.predecessors.iter().any(|&index| is_unstable(index, transaction.time_ms))
        });
        100.0 * dependent.count() as f64 / selected.count() as f64
    });
    let mut is_copied = vec![false; transactions.len()];
    for transaction in transactions.iter().filter(|transaction| transaction.is_loop) {
        let mut pending = transaction.predecessors.clone();
        while let Some(index) = pending.pop() {
            if is_unstable(index, transaction.time_ms) && !std::mem::replace(&mut is_copied[index], true) {
                pending.extend(&transactions[index].predecessors);
            }
        }
    }
    let copied_percent =
        100.0 * is_copied.iter().filter(|&&is_copied| is_copied).count() as f64 / is_copied.len() as f64;
    println!("| {delay_ms} | {loop_percent:.1} | {trader_percent:.1} | {copied_percent:.1} |");
}

#[derive(Clone, Copy)]
struct Layout {
    group_count: usize,
    tick_ms: f64,
    /// The CPU time of a storage machine that each entry's report must wait for.
    work_ms: f64,
    mean_stall_ms: f64,
}

fn draw_exponential(random: &mut ChaCha8Rng, mean: f64) -> f64 {
    -mean * (1.0 - random.random::<f64>()).ln()
}

fn draw_stolen_share(random: &mut ChaCha8Rng) -> f64 {
    let quantile: f64 = random.random();
    let index = STOLEN_SHARES.partition_point(|&(start, _)| start <= quantile);
    let [(start, low), (end, high)] = [STOLEN_SHARES[index - 1], STOLEN_SHARES[index]];
    low + (high - low) * (quantile - start) / (end - start)
}

/// By entry: when a new machine has synced it. A stall begins at random while the machine runs.
fn simulate_machine(random: &mut ChaCha8Rng, layout: Layout, entry_count: usize) -> Vec<f64> {
    let stolen_share = draw_stolen_share(random);
    let mean_run_ms = layout.mean_stall_ms * (1.0 - stolen_share) / stolen_share;
    let (mut time_ms, mut run_ms) = (0.0_f64, draw_exponential(random, mean_run_ms));
    let sync_entry = |entry_index: usize| {
        time_ms = time_ms.max(entry_index as f64 * layout.tick_ms) + layout.work_ms;
        run_ms -= layout.work_ms;
        while run_ms < 0.0 {
            time_ms += draw_exponential(random, layout.mean_stall_ms);
            run_ms += draw_exponential(random, mean_run_ms);
        }
        time_ms + SYNC_MS
    };
    (0..entry_count).map(sync_entry).collect()
}

/// By group and entry: when two of its three machines have synced the entry.
fn simulate_groups(random: &mut ChaCha8Rng, layout: Layout, entry_count: usize) -> Vec<Vec<f64>> {
    let simulate_group = |_| {
        let [first, second, third] = [(); 3].map(|()| simulate_machine(random, layout, entry_count));
        let find_median = |index: usize| {
            third[index].clamp(first[index].min(second[index]), first[index].max(second[index]))
        };
        (0..entry_count).map(find_median).collect()
    };
    (0..layout.group_count).map(simulate_group).collect()
}

fn format_quantiles(mut delays: Vec<f32>) -> String {
    delays.sort_unstable_by(f32::total_cmp);
    format!("{:.0}/{:.0}", delays[delays.len() / 2], delays[delays.len() * 99 / 100])
}

fn print_delays(transactions: &[Transaction], layout: Layout, random: &mut ChaCha8Rng) {
    let entry_count = (SAMPLE_MS / layout.tick_ms).ceil() as usize + 1;
    // For loops and then for traders' writes: the own shards alone, the dependencies, and the watermark.
    let mut delays: [[Vec<f32>; 3]; 2] = Default::default();
    let mut third_delays = Vec::new();
    for _ in 0..CLUSTER_COUNT {
        let groups = simulate_groups(random, layout, entry_count);
        let find_last =
            |groups: &[Vec<f64>], entry: usize| groups.iter().map(|group| group[entry]).fold(0.0, f64::max);
        let find_stable_time =
            |entry| find_last(&groups, entry).min(entry as f64 * layout.tick_ms + HINT_DELAY_MS);
        let stable_times = Vec::from_iter((0..entry_count).map(find_stable_time));
        let start_ms = random.random_range(0.0..transactions[transactions.len() - 1].time_ms - SAMPLE_MS);
        let find_entry =
            |time_ms: f64| (time_ms >= start_ms).then(|| ((time_ms - start_ms) / layout.tick_ms) as usize);
        let start_index = transactions.partition_point(|transaction| transaction.time_ms < start_ms);
        let sample = transactions[start_index..]
            .iter()
            .take_while(|transaction| transaction.time_ms < start_ms + SAMPLE_MS);
        for transaction in sample.step_by(SAMPLE_STEP) {
            let entry = find_entry(transaction.time_ms).expect("the sample begins at start_ms");
            let own_groups =
                transaction.slots.iter().map(|slot| &groups[slot * layout.group_count / SLOT_COUNT]);
            let own_time = own_groups.map(|group| group[entry]).fold(0.0, f64::max);
            let dependency = (transaction.predecessors.iter())
                .filter_map(|&index| find_entry(transactions[index].time_ms))
                .chain(transaction.depends_on_all.then_some(entry))
                .max();
            let times = [0.0, dependency.map_or(0.0, |entry| stable_times[entry]), stable_times[entry]];
            let sent_ms = entry as f64 * layout.tick_ms;
            for (delays, time) in delays[usize::from(!transaction.is_loop)].iter_mut().zip(times) {
                delays.push((time.max(own_time) - sent_ms) as f32);
            }
            third_delays.push((find_last(&groups[..layout.group_count.div_ceil(3)], entry) - sent_ms) as f32);
        }
    }
    let Layout { group_count, work_ms, mean_stall_ms, .. } = layout;
    let cells = Vec::from_iter(delays.into_iter().flatten().chain([third_delays]).map(format_quantiles));
    println!("| {group_count} | {work_ms} | {mean_stall_ms} | {} |", cells.join(" | "));
}

fn main() -> Result<()> {
    let path = std::env::args().nth(1).context("usage: acknowledgement_estimate HISTORY")?;
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let transactions = list_transactions(&Trace::load(path.as_ref())?, &mut random);
    anyhow::ensure!(
        transactions[transactions.len() - 1].time_ms > SAMPLE_MS,
        "the history is shorter than {SAMPLE_MS} ms"
    );
    println!(
        "| Unstable for, ms | Dependent loops, % | Dependent traders' writes, % | Copied transactions, % |"
    );
    for delay_ms in [10.0, 30.0, 100.0, 600.0] {
        print_dependencies(&transactions, delay_ms);
    }
    println!(
        "\n| Groups | Work, ms | Stall, ms | Loops, p50/p99: own shards | dependencies | watermark \
         | Traders' writes: own shard | dependencies | watermark | A third of the groups |"
    );
    for (group_count, tick_ms) in [(2, 6.0), (11, 20.0), (22, 20.0)] {
        for (load, mean_stall_ms) in [(0.2, 5.0), (0.2, 20.0), (0.4, 5.0), (0.4, 20.0)] {
            let work_ms = (tick_ms * load * 10.0_f64).round() / 10.0;
            print_delays(&transactions, Layout { group_count, tick_ms, work_ms, mean_stall_ms }, &mut random);
        }
    }
    Ok(())
}
