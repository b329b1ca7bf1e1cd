//! Runs the market on a cluster, with each solver in a process of its own.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::num::NonZeroUsize;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use folkring_api::columns::decode_changes;
use folkring_book::{Good, MemberId, OfferId};
use folkring_client::{Client, ClientOptions, Operation, v1};
use folkring_deployment::directory::ClusterDirectory;
use folkring_host::token::Role;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::Serialize;
use tempfile::NamedTempFile;
use tokio::process::{Child, Command};

use super::{Delays, MarketOptions, Observation, Observer, Recall, TraderAction, Traders};

const TICK_INTERVAL: Duration = Duration::from_millis(2);
const STATISTICS_INTERVAL: Duration = Duration::from_millis(500);
const TOKEN_LIFETIME: Duration = Duration::from_secs(7 * 86_400);
/// The measurement starts when every solver has proposed a loop, or after this time in a market with hardly any.
const MAX_WARMUP: Duration = Duration::from_secs(120);

#[derive(Debug, Serialize)]
pub struct FleetReport {
    pub subject: String,
    pub proposal_count: u64,
    pub cleared_count: u64,
    pub reason_counts: BTreeMap<String, u64>,
}

#[derive(Debug, Serialize)]
pub struct MarketReport {
    /// From the solvers' start until each had proposed a loop.
    pub warmup_s: f64,
    pub measured_s: f64,
    #[serde(flatten)]
    pub observation: Observation,
    /// The share of all proposals that did not clear.
    pub wasted_share: Option<f64>,
    /// Every fleet that proposed during the measurement, those of other programs included.
    pub fleets: Vec<FleetReport>,
}

struct SolverProcess {
    subject: String,
    child: Child,
    _token_file: NamedTempFile,
}

impl SolverProcess {
    /// The process ends with this value, and at the latest after `duration`.
    fn start(
        directory: &ClusterDirectory,
        index: usize,
        thread_count: NonZeroUsize,
        duration: Duration,
    ) -> Result<Self> {
        let (subject, token_file) =
            (format!("market-solver-{}-{index}", std::process::id()), NamedTempFile::new()?);
        std::fs::write(
            &token_file,
            directory.create_token(Role::Solver, &subject, None, TOKEN_LIFETIME)?.token,
        )?;
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(["solve", "--json", "--directory"])
            .arg(directory.path())
            .arg("--token-file")
            .arg(token_file.path());
        command
            .args([format!("--thread-count={thread_count}"), format!("--duration-s={}", duration.as_secs())]);
        let child = command
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()?;
        Ok(Self { subject, child, _token_file: token_file })
    }
}

struct TraderClient {
    client: Client,
    traders: Traders,
    /// Each write's result, and whether it is a post.
    pending: VecDeque<BoxFuture<'static, (v1::WriteResult, bool)>>,
}

impl TraderClient {
    async fn submit_action(&mut self, action: TraderAction) -> Result<()> {
        let is_post = matches!(action, TraderAction::Post(_));
        let operation = match action {
            TraderAction::Post(offer) => Operation::Post(v1::PostOfferRequest {
                member_id: offer.member_id.0,
                give_good: offer.give_good.0,
                quantity: offer.quantity,
                wants: offer.wants.iter().map(Into::into).collect(),
                ..Default::default()
            }),
            TraderAction::Edit(OfferId(offer_id), MemberId(member_id), wants) => {
                let wants = wants.iter().map(Into::into).collect();
                Operation::Edit(v1::EditOfferRequest { offer_id, member_id, wants, ..Default::default() })
            }
            TraderAction::Cancel(OfferId(offer_id), MemberId(member_id)) => {
                Operation::Cancel(v1::CancelOfferRequest { offer_id, member_id, ..Default::default() })
            }
        };
        self.pending
            .push_back(self.client.submit(operation).await.map(move |result| (result, is_post)).boxed());
        while let Some(result) = self.pending.front_mut().and_then(FutureExt::now_or_never) {
            self.pending.pop_front();
            self.record_result(result)?;
        }
        Ok(())
    }

    fn record_result(&mut self, (result, is_post): (v1::WriteResult, bool)) -> Result<()> {
        // A solver may have filled the offer first.
        let is_expected =
            result.outcome() == v1::Outcome::Committed || result.reason() == v1::Reason::OfferClosed;
        ensure!(is_expected, "a trader's write failed: {}", result.message);
        if let Some(offer) = result.offer.filter(|_| is_post) {
            self.traders.record_post(
                OfferId(offer.offer_id),
                MemberId(offer.member_id),
                Good(offer.give_good),
            );
        }
        Ok(())
    }

    async fn load_book(&mut self, offer_count: u64) -> Result<()> {
        for _ in 0..offer_count {
            let offer = self.traders.draw_initial_offer();
            self.submit_action(TraderAction::Post(offer)).await?;
        }
        while let Some(result) = self.pending.pop_front() {
            self.record_result(result.await)?;
        }
        Ok(())
    }

    /// Trades until it fails, and plants loops from `measured_at` on.
    async fn run(&mut self, measured_at: &Mutex<Option<Instant>>) -> Result<()> {
        let started_at = Instant::now();
        loop {
            let planting_ms = measured_at.lock().map_or(0, |time| time.elapsed().as_millis() as u64);
            for action in self.traders.take_due_actions(started_at.elapsed().as_millis() as u64, planting_ms)
            {
                self.submit_action(action).await?;
            }
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }
}

async fn observe_feed(client: &Client, observer: &Mutex<Observer>) -> Result<()> {
    let mut feed = client.follow_feed(None);
    loop {
        let frame = feed.next_frame().await?;
        observer.lock().record_changes(&decode_changes(&frame.columns)?, frame.committed_at_ms);
    }
}

/// Reads the statistics until `is_done` accepts them. Fails if a solver exits.
async fn poll_fleets(
    client: &Client,
    solvers: &mut [SolverProcess],
    is_done: impl Fn(&[v1::FleetStatistics]) -> bool,
) -> Result<Vec<v1::FleetStatistics>> {
    loop {
        for SolverProcess { subject, child, .. } in solvers.iter_mut() {
            if let Some(status) = child.try_wait()? {
                bail!("the process of {subject} ended with {status}");
            }
        }
        let fleets = client.get_fleet_statistics().await?.fleets;
        if is_done(&fleets) {
            return Ok(fleets);
        }
        tokio::time::sleep(STATISTICS_INTERVAL).await;
    }
}

fn subtract_statistics(last: Vec<v1::FleetStatistics>, first: &[v1::FleetStatistics]) -> Vec<FleetReport> {
    let reports = last.into_iter().map(|fleet| {
        let earlier =
            first.iter().find(|earlier| earlier.subject == fleet.subject).cloned().unwrap_or_default();
        let subtract_reason = |(reason, count): (String, u64)| {
            let count = count.saturating_sub(earlier.reason_counts.get(&reason).copied().unwrap_or(0));
            (count > 0).then_some((reason, count))
        };
        FleetReport {
            subject: fleet.subject,
            proposal_count: fleet.proposal_count.saturating_sub(earlier.proposal_count),
            cleared_count: fleet.cleared_count.saturating_sub(earlier.cleared_count),
            reason_counts: fleet.reason_counts.into_iter().filter_map(subtract_reason).collect(),
        }
    });
    reports.filter(|fleet| fleet.proposal_count > 0).collect()
}

/// Posts the initial book, starts `solver_count` processes of this executable's `solve` command, and measures all fleets.
pub async fn run_market(
    directory: &ClusterDirectory,
    options: &MarketOptions,
    solver_count: usize,
    thread_count: NonZeroUsize,
) -> Result<MarketReport> {
    let access = directory.read_admin_access()?;
    let client =
        Client::connect(ClientOptions::new(access.endpoints, access.token, access.ca_certificate_pem))
            .await?;
    let mut traders =
        TraderClient { client: client.clone(), traders: Traders::new(options), pending: VecDeque::new() };
    traders.load_book(options.offer_count).await.context("cannot post the initial book")?;
    eprintln!("Posted {} offers.", options.offer_count);
    let (started_at, measured_duration) = (Instant::now(), Duration::from_millis(options.measured_ms()));
    let solvers = (0..solver_count).map(|index| {
        SolverProcess::start(directory, index, thread_count, 2 * MAX_WARMUP + measured_duration)
    });
    let mut solvers = solvers.collect::<Result<Vec<_>>>()?;
    let subjects = Vec::from_iter(solvers.iter().map(|solver| solver.subject.clone()));
    let (observer, measured_at) = (Mutex::new(Observer::default()), Mutex::new(None));
    let measure = async {
        let have_all_proposed = |fleets: &[v1::FleetStatistics]| {
            let proposers =
                fleets.iter().filter(|fleet| fleet.proposal_count > 0 && subjects.contains(&fleet.subject));
            proposers.count() == subjects.len() || started_at.elapsed() >= MAX_WARMUP
        };
        let first = poll_fleets(&client, &mut solvers, have_all_proposed).await?;
        let measured_at = *measured_at.lock().insert(Instant::now());
        observer.lock().is_measuring = true;
        let last = poll_fleets(&client, &mut solvers, |_| measured_at.elapsed() >= measured_duration).await?;
        let fleets = subtract_statistics(last, &first);
        let proposal_count: u64 = fleets.iter().map(|fleet| fleet.proposal_count).sum();
        let cleared_count: u64 = fleets.iter().map(|fleet| fleet.cleared_count).sum();
        Ok(MarketReport {
            warmup_s: (measured_at - started_at).as_secs_f64(),
            measured_s: measured_at.elapsed().as_secs_f64(),
            observation: observer.lock().summarize(),
            wasted_share: (proposal_count > 0).then(|| 1.0 - cleared_count as f64 / proposal_count as f64),
            fleets,
        })
    };
    tokio::select! {
        report = measure => report,
        Err(error) = traders.run(&measured_at) => Err(error),
        Err(error) = observe_feed(&client, &observer) => Err(error),
    }
}

fn format_share(share: Option<f64>) -> String {
    share.map_or("-".into(), |share| format!("{:.1}%", 100.0 * share))
}

impl fmt::Display for Delays {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p90, p99] =
            [self.p50, self.p90, self.p99].map(|delay| delay.map_or("-".into(), |ms| format!("{ms:.0}")));
        write!(formatter, "p50 {p50}, p90 {p90}, p99 {p99} ms after the last post")
    }
}

impl fmt::Display for Observation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} changes and {} loops, which cleared {}.",
            self.change_count, self.loop_count, self.delay_ms
        )?;
        for (name, recall) in [("rare", &self.rare_goods), ("new", &self.new_goods)] {
            let Recall { cleared_count, missed_count, displaced_count, delay_ms, .. } = recall;
            let share = format_share(recall.recall);
            write!(
                formatter,
                "\nPlanted among {name} goods: recall {share}; {missed_count} missed, {displaced_count} displaced by other loops, \
                 {cleared_count} cleared {delay_ms}."
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for MarketReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "Measured {:.0} s after a warm-up of {:.1} s: {}",
            self.measured_s, self.warmup_s, self.observation
        )?;
        write!(formatter, "Wasted proposals: {}.", format_share(self.wasted_share))?;
        self.fleets.iter().try_for_each(|FleetReport { subject, proposal_count, cleared_count, .. }| {
            write!(
                formatter,
                "\n  {}: {cleared_count} of {proposal_count} proposals cleared",
                subject.escape_debug()
            )
        })
    }
}
