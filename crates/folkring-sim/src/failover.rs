//! Times each stage of the recovery from a leader's loss, with the delays of one-core machines.
//!
//! Simulated nodes take no CPU time, so the backlog costs nothing here. The report counts the repeated work instead.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use folkring_book::{Revision, WriteResult};
use folkring_wire::stream::PublisherMessage;
use folkring_wire::{ClusterMap, Message, NodeId, Role};
use rand::RngExt;

use crate::{
    BudgetRun, CrashKind, Envelope, MILLISECOND, MessageFate, Microseconds, SECOND, Simulation,
    SimulationConfig, cluster::CONNECTION_IDLE_TIMEOUT,
};

const LATENCY_LIMIT: Microseconds = 125 * MILLISECOND;
const MEASUREMENT_DURATION: Microseconds = 1_500 * MILLISECOND;
const COUNTER_NAMES: [&str; 5] = [
    "gateway_proxy_switches",
    "proxy_validated_requests",
    "sequencer_candidates",
    "sequencer_entries",
    "sequencer_revalidations",
];

/// What the peers of a failed machine observe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FailureSignal {
    /// Its connections close, as when a process is killed.
    Close,
    /// A peer that sends to it gets a reset, as after a reboot.
    Reset,
    Silence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FailoverStage {
    FirstCampaign,
    /// The new leader has committed an entry and announces itself.
    FirstCommit,
    FirstBatchToShard,
    FirstCandidates,
    FirstDurableReport,
    FirstVerdicts,
    /// A client has the result of a transaction of the new term.
    FirstAcknowledgement,
    /// Every running gateway has received such a transaction.
    AllFeedsResumed,
    /// Nine tenths of the requests that exceed 125 ms have their result.
    BacklogCleared,
    LastSlowResult,
}

#[derive(Clone, Copy, Debug)]
pub struct FailoverOptions {
    pub machine_count: usize,
    pub scale: f64,
    pub signal: FailureSignal,
    /// See [`crate::Network::connection_delay`].
    pub connection_delay: Microseconds,
}

#[derive(Debug)]
pub struct FailoverReport {
    /// Since the failure. A stage that was not reached has no entry.
    pub stage_times: BTreeMap<FailoverStage, Microseconds>,
    /// The increase of each counter in the 1.5 s after the failure.
    pub counters: BTreeMap<&'static str, u64>,
}

/// Cuts the power of the leader's machine and of 5% of the others under load.
pub fn measure_failover(seed: u64, options: FailoverOptions) -> FailoverReport {
    let mut run = start_cluster(seed, options);
    let cluster = &mut run.simulation.cluster;
    let (failed_at, initial_counters) = (cluster.now, cluster.collect_counters());
    let (map, old_leader) = (cluster.map.clone(), cluster.find_leader().expect("the cluster has a leader"));
    let reached_stages = Rc::new(RefCell::new(Vec::new()));
    let observed_stages = reached_stages.clone();
    cluster.network.set_filter(move |envelope| {
        observed_stages.borrow_mut().extend(classify_message(&map, old_leader, envelope));
        MessageFate::Deliver
    });
    cluster.config.link_down_probability = f64::from(options.signal == FailureSignal::Close);
    run.crash_machines();
    run.simulation.cluster.config.link_down_probability = f64::from(options.signal != FailureSignal::Silence);

    let initial_campaign_count = count_campaigns(&run.simulation);
    let (mut stage_times, mut inherited_revision) = (BTreeMap::new(), None);
    while run.simulation.cluster.now < failed_at + MEASUREMENT_DURATION {
        run.submit_requests(MILLISECOND);
        let (cluster, mut stages) = (&run.simulation.cluster, reached_stages.take());
        inherited_revision =
            inherited_revision.or_else(|| Some(cluster.get_status(cluster.find_leader()?)?.revision));
        match inherited_revision {
            None => stages.clear(),
            Some(_) if stage_times.contains_key(&FailoverStage::AllFeedsResumed) => {}
            Some(revision) => {
                stages.push(FailoverStage::FirstCommit);
                let mut statuses =
                    cluster.map.list_nodes(Role::Gateway).filter_map(|id| cluster.get_status(id));
                stages.extend(
                    statuses
                        .all(|status| status.revision > revision)
                        .then_some(FailoverStage::AllFeedsResumed),
                );
            }
        }
        if count_campaigns(&run.simulation) > initial_campaign_count {
            stages.push(FailoverStage::FirstCampaign);
        }
        for stage in stages {
            stage_times.entry(stage).or_insert(cluster.now - failed_at);
        }
    }
    let final_counters = run.simulation.cluster.collect_counters();
    let counters = COUNTER_NAMES.map(|name| {
        (name, final_counters.get(name).unwrap_or(&0) - initial_counters.get(name).unwrap_or(&0))
    });
    run.simulation.run_for(2 * LATENCY_LIMIT);
    let inherited_revision = inherited_revision.expect("a leader is elected within MEASUREMENT_DURATION");
    let client_stages = compute_client_stages(&run.simulation, failed_at, inherited_revision);
    stage_times.extend(client_stages.map(|(stage, time)| (stage, time - failed_at)));
    FailoverReport { stage_times, counters: counters.into() }
}

fn start_cluster(seed: u64, options: FailoverOptions) -> BudgetRun {
    let mut simulation = Simulation::new(SimulationConfig {
        seed,
        maximum_network_latency: 2_500,
        maximum_disk_latency: 2 * MILLISECOND,
        maximum_poll_delay: 500,
        counts_traffic: false,
        ..BudgetRun::build_config(options.machine_count)
    });
    // Different start times give the sequencers unrelated monotonic clocks.
    let sequencers = simulation.cluster.list_nodes(Role::Sequencer);
    sequencers.iter().for_each(|&node_id| simulation.cluster.crash_node(node_id, CrashKind::Kill));
    for node_id in sequencers {
        let delay = simulation.cluster.random.random_range(0..300 * MILLISECOND);
        simulation.run_for(delay);
        simulation.cluster.restart_node(node_id);
    }
    if options.connection_delay > 0 {
        simulation.run_for(CONNECTION_IDLE_TIMEOUT + 2 * SECOND);
    }
    let duration = simulation.cluster.random.random_range(SECOND..1_300 * MILLISECOND);
    let mut run = BudgetRun::from_simulation(simulation, options.scale);
    run.submit_requests(duration);
    run.simulation.cluster.network.connection_delay = options.connection_delay;
    run
}

fn count_campaigns(Simulation { cluster, .. }: &Simulation) -> u64 {
    let sequencers = cluster.map.list_nodes(Role::Sequencer);
    sequencers.map(|node_id| cluster.get_process_counter(node_id, "sequencer_campaigns")).sum()
}

/// The stage that a message shows if it is sent after the new leader's first commit.
fn classify_message(map: &ClusterMap, old_leader: NodeId, envelope: &Envelope) -> Option<FailoverStage> {
    let role = map.nodes.get(&envelope.to).filter(|_| envelope.to != old_leader)?.role;
    match (&envelope.message, role) {
        (Message::FromPublisher(PublisherMessage::Batches { batches, .. }), Role::Shard(_))
            if !batches.is_empty() =>
        {
            Some(FailoverStage::FirstBatchToShard)
        }
        (Message::Certify { candidates, .. }, _) if !candidates.is_empty() => {
            Some(FailoverStage::FirstCandidates)
        }
        (Message::Durable(_) | Message::Synced(_), Role::Sequencer) => {
            Some(FailoverStage::FirstDurableReport)
        }
        (Message::Verdicts(batch), _) if !batch.outcomes.exceptions.is_empty() => {
            Some(FailoverStage::FirstVerdicts)
        }
        _ => None,
    }
}

/// Considers the requests submitted since `failed_at`. One with an unknown outcome ends at the present time.
fn compute_client_stages(
    simulation: &Simulation,
    failed_at: Microseconds,
    inherited_revision: Revision,
) -> [(FailoverStage, Microseconds); 3] {
    let mut first_acknowledged_at = simulation.cluster.now;
    let mut slow_end_times = vec![failed_at];
    let attempts = simulation.clients.requests.iter().flat_map(|request| &request.attempts);
    for attempt in attempts.filter(|attempt| attempt.sent_at >= failed_at) {
        let ended_at = match attempt.result {
            Some((WriteResult::Committed(ref commit), time)) if commit.revision > inherited_revision => {
                first_acknowledged_at = first_acknowledged_at.min(time);
                time
            }
            Some((WriteResult::Committed(_) | WriteResult::Rejected(_) | WriteResult::Refused(_), time)) => {
                time
            }
            _ => simulation.cluster.now,
        };
        slow_end_times.extend((ended_at > attempt.sent_at + LATENCY_LIMIT).then_some(ended_at));
    }
    slow_end_times.sort_unstable();
    [
        (FailoverStage::FirstAcknowledgement, first_acknowledged_at),
        (FailoverStage::BacklogCleared, slow_end_times[slow_end_times.len() * 9 / 10]),
        (FailoverStage::LastSlowResult, slow_end_times[slow_end_times.len() - 1]),
    ]
}
