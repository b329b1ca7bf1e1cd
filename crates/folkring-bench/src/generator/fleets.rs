//! The proposals of the solver fleets.
//!
//! A group of proposals is built when its fleet reads the replica, and submitted one snapshot age later,
//! however stale it has become. Delaying a Poisson process by independent ages leaves it a Poisson process.
//! Bursts apply to submit times, so reads arrive at the peak rate and are thinned by the rate at submit.
//!
//! A worker builds the groups that its own fleets start. The copies go to the following fleets of each class, which
//! run on other generators and write to other gateways.

use std::sync::Arc;

use folkring_checker::event::{Leg, Operation, VersionCheck};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use smallvec::SmallVec;

use super::Context;
use super::dispatcher::Dispatcher;
use super::handoff::HandoffSender;
use super::loops::{Cycle, Legs, LoopBuilder, LoopSpecification};
use super::proposal_list::{ProposalCalendar, ScheduledProposal};
use super::replica::Replica;
use super::request::{ProposalAttributes, RequestHandle};
use super::timers::TimerQueue;
use crate::clock::ms_to_us;
use crate::schedule::Schedule;
use crate::workload::{Random, Workload, ZipfIndex, draw_index, draw_interval_us, seed_random};

const MAX_BUFFER_TIME_US: u64 = 250_000;
const OLD_SNAPSHOT_AGE_US: u64 = 2_000_000;

/// Fleets that stop reading the feed. The shared replica keeps no old versions, so all their proposals are built
/// beforehand.
#[derive(Clone, Copy)]
struct FeedStall {
    start_us: u64,
    /// The time before `start_us` over which the proposals are built.
    lead_us: u64,
}

/// A Poisson process of replica reads.
struct ReadProcess {
    next_us: f64,
    end_us: f64,
    rate_per_s: f64,
    stall: Option<FeedStall>,
    random: Random,
}

impl ReadProcess {
    fn get_build_time_us(&self) -> f64 {
        match self.stall {
            Some(FeedStall { start_us, lead_us }) => {
                let (start_us, lead_us) = (start_us as f64, lead_us as f64);
                start_us - lead_us * (self.end_us - self.next_us) / (self.end_us - start_us)
            }
            None => self.next_us,
        }
    }
}

/// Creates the process of the whole run, and one for each event in which fleets stop reading the feed.
fn create_read_processes(
    workload: &Workload,
    schedule: &Schedule,
    worker_index: usize,
    rate_per_s: f64,
) -> Vec<ReadProcess> {
    // Reads begin before the run, so that the submit rate is complete from its first instant.
    let max_age_ms =
        workload.fleet_classes.iter().map(|class| class.snapshot_age_ms.get_maximum()).fold(0.0, f64::max);
    let mut seeds = seed_random(workload.seed, worker_index, "proposal arrivals");
    let mut create_process = |start_us: u64, end_us: u64, rate_per_s, stall| {
        let mut random = Random::from_rng(&mut seeds);
        let next_us = start_us as f64 + draw_interval_us(&mut random, rate_per_s);
        ReadProcess { next_us, end_us: end_us as f64, rate_per_s, stall, random }
    };
    let mut processes = vec![create_process(
        schedule.start_us - ms_to_us(max_age_ms),
        schedule.measured_us().end,
        rate_per_s,
        None,
    )];
    for event in schedule.events.iter().filter(|event| event.kind.affects_fleets()) {
        let (start_us, end_us) = (event.time_us.start, event.time_us.end.min(schedule.measured_us().end));
        let stall = FeedStall { start_us, lead_us: ((end_us - start_us) as f64 * event.fraction) as u64 };
        processes.push(create_process(start_us, end_us, rate_per_s * event.fraction, Some(stall)));
    }
    processes
}

/// The proposals that one fleet has yet to release.
#[derive(Default)]
struct FleetBuffer {
    batch_size: usize,
    handles: Vec<RequestHandle>,
    deadline_us: u64,
}

/// The times and senders of a group. They depend only on the seed.
struct Group {
    read_us: u64,
    submit_us: u64,
    class_index: usize,
    /// Whether the group exists because of a burst of its class, and so contains no other class.
    is_single_class: bool,
    size: u32,
    random: Random,
}

pub(crate) struct Fleets {
    context: Arc<Context>,
    schedule: Arc<Schedule>,
    processes: Vec<ReadProcess>,
    peak_multiplier: f64,
    /// The probability that a read starts a group rather than a single proposal.
    herd_probability: f64,
    hot_ranks: ZipfIndex,
    content_random: Random,
    worker_index: usize,
    /// One for each fleet of this worker.
    buffers: Vec<FleetBuffer>,
    /// By class: this worker's fleets, and their share of all reads.
    own_classes: Vec<(Vec<usize>, f64)>,
    /// The proposals of this worker's fleets, until they move to `timers`.
    pub calendar: ProposalCalendar,
    /// A buffer index, and either a proposal that enters the buffer or `None` for its deadline.
    timers: TimerQueue<(u32, Option<RequestHandle>)>,
    pub unbuilt_count: u64,
}

impl Fleets {
    pub fn new(context: Arc<Context>, schedule: Arc<Schedule>, worker_index: usize) -> Self {
        let workload = &context.workload;
        let herd_reads = workload.herding.proposal_share / workload.herding.group_size.compute_mean();
        let reads_per_proposal = herd_reads + 1.0 - workload.herding.proposal_share;
        let peak_multiplier = schedule.find_peak_multiplier(|burst| burst.proposal_multiplier);
        let (mut buffers, mut own_classes) = (Vec::new(), Vec::new());
        for (class, all_fleets) in workload.fleet_classes.iter().zip(&context.clients.class_fleets) {
            let fleets = Vec::from_iter(
                context.clients.list_fleets(worker_index).filter(|index| all_fleets.contains(index)),
            );
            buffers.extend(
                fleets.iter().map(|_| FleetBuffer { batch_size: class.batch_size, ..FleetBuffer::default() }),
            );
            let share = class.proposal_share * fleets.len() as f64 / all_fleets.len() as f64;
            own_classes.push((fleets, share));
        }
        let own_share: f64 = own_classes.iter().map(|(_, share)| share).sum();
        let rate_per_s =
            workload.proposals.proposals_per_s * reads_per_proposal * peak_multiplier * own_share;
        Self {
            processes: create_read_processes(workload, &schedule, worker_index, rate_per_s),
            peak_multiplier,
            herd_probability: (herd_reads / reads_per_proposal).min(1.0),
            hot_ranks: ZipfIndex::new(context.market.hot_rank_count(), workload.hot_set.zipf_exponent),
            content_random: seed_random(workload.seed, worker_index, "proposal contents"),
            worker_index,
            buffers,
            own_classes,
            calendar: ProposalCalendar::new(schedule.start_us),
            timers: TimerQueue::new(),
            unbuilt_count: 0,
            context,
            schedule,
        }
    }

    /// Builds the proposals of every read until `now_us`.
    pub fn build_proposals(
        &mut self,
        now_us: u64,
        replica: &Replica,
        dispatcher: &mut Dispatcher,
        handoffs: &mut HandoffSender,
    ) {
        let mut processes = std::mem::take(&mut self.processes);
        processes.retain_mut(|process| {
            while process.next_us < process.end_us && process.get_build_time_us() <= now_us as f64 {
                if let Some(group) = self.draw_group(process) {
                    self.build_group(group, replica, dispatcher, handoffs);
                }
                process.next_us += draw_interval_us(&mut process.random, process.rate_per_s);
            }
            process.next_us < process.end_us
        });
        self.processes = processes;
    }

    pub fn release_due_proposals(&mut self, now_us: u64, dispatcher: &mut Dispatcher) {
        let context = &*self.context;
        self.calendar.drain_imminent(now_us, |proposal, legs| {
            let (buffer_index, submit_us) =
                (context.clients.get_local_index(proposal.fleet_index as usize), proposal.submit_us);
            let handle = dispatcher.create_proposal(proposal, create_operation(context, legs));
            self.timers.push(submit_us, (buffer_index as u32, Some(handle)));
        });
        while let Some((due_us, (buffer_index, handle))) = self.timers.pop_due(now_us) {
            let buffer = &mut self.buffers[buffer_index as usize];
            buffer.handles.extend(handle);
            if buffer.handles.len() >= buffer.batch_size || (handle.is_none() && due_us == buffer.deadline_us)
            {
                buffer.handles.drain(..).for_each(|handle| dispatcher.release_request(handle, due_us));
            } else if handle.is_some() && buffer.handles.len() == 1 {
                buffer.deadline_us = due_us + MAX_BUFFER_TIME_US;
                self.timers.push(buffer.deadline_us, (buffer_index, None));
            }
        }
    }

    fn draw_class(&self, random: &mut Random) -> usize {
        draw_index(random, self.context.workload.fleet_classes.iter().map(|class| class.proposal_share))
    }

    fn draw_group(&self, process: &mut ReadProcess) -> Option<Group> {
        let (workload, schedule, random) = (&self.context.workload, &self.schedule, &mut process.random);
        let read_us = process.next_us as u64;
        let own_share: f64 = self.own_classes.iter().map(|(_, share)| share).sum();
        let class_index = draw_index(random, self.own_classes.iter().map(|(_, share)| share / own_share));
        let submit_us =
            read_us + ms_to_us(workload.fleet_classes[class_index].snapshot_age_ms.draw_value(random));
        let thinning_multiplier = random.random::<f64>() * self.peak_multiplier;
        if !(schedule.start_us..schedule.measured_us().end).contains(&submit_us)
            || thinning_multiplier >= schedule.get_proposal_multiplier(submit_us, Some(class_index))
        {
            return None;
        }
        let mut stalls = schedule
            .events
            .iter()
            .filter(|event| event.kind.affects_fleets() && event.time_us.contains(&read_us));
        if process.stall.is_none() && stalls.any(|event| random.random_bool(event.fraction)) {
            return None;
        }
        Some(Group {
            read_us: process.stall.map_or(read_us, |stall| stall.start_us),
            submit_us,
            class_index,
            is_single_class: thinning_multiplier >= schedule.get_proposal_multiplier(submit_us, None),
            size: if random.random_bool(self.herd_probability) {
                workload.herding.group_size.draw_value(random)
            } else {
                1
            },
            random: Random::from_rng(random),
        })
    }

    fn draw_specification(&mut self) -> LoopSpecification {
        let (workload, random) = (&self.context.workload, &mut self.content_random);
        let is_hot = random.random_bool(workload.hot_set.proposal_share);
        LoopSpecification {
            leg_count: 3 + draw_index(random, workload.proposals.leg_count_weights),
            hot_leg_count: if is_hot {
                1 + draw_index(random, workload.hot_set.hot_leg_count_weights)
            } else {
                0
            },
            has_recent_leg: random.random_bool(workload.proposals.recent_offer_share),
            shared_leg: None,
        }
    }

    fn build_loop(&mut self, specification: LoopSpecification, replica: &Replica) -> Option<(Cycle, Legs)> {
        let (market, random) = (&self.context.market, &mut self.content_random);
        let cycle =
            LoopBuilder { market, replica, hot_ranks: &self.hot_ranks, random }.build_cycle(specification)?;
        let lots = if random.random_bool(self.context.workload.proposals.max_fill_share) {
            cycle.get_max_lots()
        } else {
            1
        };
        let legs = cycle.to_legs(lots, market.get_want_index());
        Some((cycle, legs))
    }

    fn build_group(
        &mut self,
        mut group: Group,
        replica: &Replica,
        dispatcher: &mut Dispatcher,
        handoffs: &mut HandoffSender,
    ) {
        let specification = self.draw_specification();
        let Some((first_cycle, first_legs)) = self.build_loop(specification, replica) else {
            self.unbuilt_count +=
                u64::from(group.size) * u64::from(self.schedule.measured_us().contains(&group.submit_us));
            return;
        };
        let workload = &self.context.workload;
        let (identical_share, invalid_share) =
            (workload.herding.identical_share, workload.proposals.invalid_share);
        let spread_us = ms_to_us(workload.herding.spread_ms);
        let mut next_fleets = self.draw_first_fleets(&mut group);
        for copy_index in 0..group.size {
            let (mut submit_us, mut class_index) = (group.submit_us, group.class_index);
            if copy_index > 0 {
                submit_us += group.random.random_range(0..=spread_us);
                class_index =
                    if group.is_single_class { class_index } else { self.draw_class(&mut group.random) };
            }
            let is_invalid = group.random.random_bool(invalid_share);
            let is_redrawn = copy_index > 0 && !group.random.random_bool(identical_share);
            let redrawn = (is_invalid || is_redrawn).then(|| {
                let leg_count = self.draw_specification().leg_count.max(if is_invalid { 4 } else { 3 });
                self.build_loop(
                    LoopSpecification {
                        leg_count,
                        shared_leg: Some(first_cycle.shared_leg),
                        ..specification
                    },
                    replica,
                )
            });
            let (cycle, mut legs, is_valid) = match &redrawn {
                Some(Some((cycle, _))) if is_invalid => (
                    cycle,
                    cycle.to_invalid_legs(self.context.market.get_want_index(), &mut self.content_random),
                    false,
                ),
                Some(Some((cycle, legs))) => (cycle, Legs::from_slice(legs), true),
                _ => (&first_cycle, Legs::from_slice(&first_legs), true),
            };
            let rotation = self.content_random.random_range(0..legs.len());
            legs.rotate_left(rotation);
            let attributes = ProposalAttributes {
                class_index: class_index as u8,
                is_valid,
                has_recent_leg: cycle.has_recent_leg,
                has_old_snapshot: submit_us > group.read_us + OLD_SNAPSHOT_AGE_US,
                best_hot_rank: cycle.best_hot_rank,
            };
            let (fleet_index, fleets) =
                (next_fleets[class_index], &self.context.clients.class_fleets[class_index]);
            let step = if self.context.options.has_local_herds { self.context.worker_count } else { 1 };
            next_fleets[class_index] = if fleet_index + step < fleets.end {
                fleet_index + step
            } else {
                fleets.start + (fleet_index - fleets.start) % step
            };
            let duplicate = (dispatcher.draw_duplicate_delay_us(submit_us))
                .map(|delay_us| Box::new((self.build_duplicate(&legs, replica), delay_us)));
            let Context { clients, mailboxes, .. } = &*self.context;
            let (builder_index, worker_index) = (self.worker_index as u32, clients.find_worker(fleet_index));
            let fleet_index = fleet_index as u32;
            let proposal = ScheduledProposal { builder_index, fleet_index, submit_us, attributes, duplicate };
            handoffs.send_proposal(mailboxes, worker_index, proposal, &legs);
        }
    }

    /// Returns, for each class, the fleet that sends its first proposal of `group`.
    fn draw_first_fleets(&self, group: &mut Group) -> SmallVec<[usize; 4]> {
        let classes = self.context.clients.class_fleets.iter().zip(&self.own_classes).enumerate();
        let first_fleets = classes.map(|(class_index, (fleets, (own_fleets, _)))| {
            let is_local = class_index == group.class_index || self.context.options.has_local_herds;
            let own_fleet = own_fleets.choose(&mut group.random).copied().filter(|_| is_local);
            own_fleet.unwrap_or_else(|| group.random.random_range(fleets.clone()))
        });
        first_fleets.collect()
    }

    fn build_duplicate(&mut self, original_legs: &[Leg], replica: &Replica) -> Operation {
        if self.content_random.random_bool(self.context.workload.retries.changed_payload_share) {
            let specification = self.draw_specification();
            if let Some((_, legs)) = self.build_loop(specification, replica) {
                return create_operation(&self.context, &legs);
            }
        }
        create_operation(&self.context, original_legs)
    }
}

fn create_operation(context: &Context, legs: &[Leg]) -> Operation {
    let version_check =
        if context.options.same_terms { VersionCheck::SameTerms } else { VersionCheck::Exact };
    Operation::Propose { legs: Legs::from_slice(legs), version_check }
}
