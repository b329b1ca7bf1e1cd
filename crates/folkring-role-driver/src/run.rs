//! One run: start the hosted nodes, load the stored shards, and measure each scale.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use folkring_deployment::directory::ClusterDirectory;
use folkring_host::operator::Operator;
use folkring_wire::order::BodyName;
use folkring_wire::{Message, NodeId, Role};
use parking_lot::{Mutex, RwLock};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;

use crate::candidates::SecondBody;
use crate::client::run_clients;
use crate::hosted_node::HostedNode;
use crate::layout::Layout;
use crate::measurements::{Clock, Measurements};
use crate::report::{StepReport, UsageSnapshot};
use crate::requests::Load;
use crate::synthetic_offers::KnownOffer;

/// The book at scale 1.
const OFFER_COUNT: f64 = 6_000_000.0;
const INITIAL_POSTS_PER_S: f64 = 100_000.0;
const SCALES: std::ops::RangeInclusive<f64> = 0.001..=100.0;
const START_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct RunOptions {
    /// Multiples of the rates of folkring.toml. A storage target holds its share of the book of the highest one
    #[arg(long = "scale", value_name = "SCALE", value_delimiter = ',', default_value = "1,3,5,10,15")]
    pub scales: Vec<f64>,
    /// The unmeasured time at the start of each scale
    #[arg(long, default_value_t = 3)]
    pub warmup_s: u16,
    /// The measured time of each scale
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    pub duration_s: u16,
}

/// The state that all tasks share.
pub(crate) struct Driver {
    pub layout: Layout,
    pub clock: Clock,
    pub inboxes: BTreeMap<NodeId, UnboundedSender<(NodeId, Message)>>,
    pub load: RwLock<Load>,
    pub measurements: Mutex<Measurements>,
    /// Open offers of the stored shards, for which no request is in flight.
    pub stored_offers: Mutex<Vec<KnownOffer>>,
    /// By the name of a proxy's body: the second body, which its carrier adds.
    pub second_bodies: Mutex<BTreeMap<BodyName, SecondBody>>,
    /// Set once a sequencer has published the log.
    pub has_leader: AtomicBool,
}

/// Passes the report of each scale to `handle_report`, which can end the run. The targets must be starting for the
/// first time.
pub fn run_steps(
    directory: &ClusterDirectory,
    options: &RunOptions,
    mut handle_report: impl FnMut(StepReport) -> ControlFlow<()>,
) -> Result<()> {
    if let Some(scale) = options.scales.iter().find(|scale| !SCALES.contains(scale)) {
        bail!("scale {scale} is outside the range {SCALES:?}");
    }
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut run = Run::start(Layout::read(directory)?)?;
        run.wait_until_healthy().await?;
        run.start_clients();
        run.post_initial_book(options.scales.iter().copied().fold(0.0, f64::max)).await?;
        for &scale in &options.scales {
            if handle_report(run.measure_scale(scale, options).await?).is_break() {
                break;
            }
        }
        Ok(())
    })
}

struct Run {
    driver: Arc<Driver>,
    operator: Operator,
    tasks: JoinSet<Result<()>>,
}

impl Run {
    fn start(layout: Layout) -> Result<Self> {
        let operator = Operator::new(&layout.directory.get_bundle(), layout.map.clone())?;
        let hosted_map = Arc::new(layout.build_hosted_map());
        let (mut inboxes, mut receivers) = (BTreeMap::new(), Vec::new());
        for &node_id in layout.map.nodes.keys().filter(|&&node_id| layout.find_target(node_id).is_none()) {
            let (sender, receiver) = unbounded_channel();
            inboxes.insert(node_id, sender);
            receivers.push((node_id, receiver));
        }
        let (load, measurements, stored_offers, second_bodies, has_leader) = Default::default();
        let driver = Arc::new(Driver {
            layout,
            clock: Clock::start(),
            inboxes,
            load,
            measurements,
            stored_offers,
            second_bodies,
            has_leader,
        });
        let nodes = (receivers.into_iter())
            .map(|(node_id, inbox)| HostedNode::open(driver.clone(), hosted_map.clone(), node_id, inbox));
        let tasks = nodes.collect::<Result<Vec<_>>>()?.into_iter().map(HostedNode::run).collect();
        Ok(Self { driver, operator, tasks })
    }

    /// Fails as soon as a task does.
    async fn wait_for(&mut self, duration: Duration) -> Result<()> {
        match tokio::time::timeout(duration, self.tasks.join_next()).await {
            Ok(result) => result.context("the driver hosts no node")??,
            Err(_) => Ok(()),
        }
    }

    async fn wait_until_healthy(&mut self) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            self.wait_for(POLL_INTERVAL).await?;
            let mut unhealthy_nodes = self.driver.layout.map.nodes.clone();
            let views = self.operator.fetch_sequencer_views()?;
            for node in views.values().flat_map(|view| &view.nodes).filter(|node| node.is_healthy) {
                unhealthy_nodes.remove(&node.node_id);
            }
            let Some((node_id, spec)) = unhealthy_nodes.first_key_value() else { return Ok(()) };
            ensure!(
                Instant::now() < deadline,
                "{} nodes, the first of them {:?} {node_id}, are not healthy after {START_TIMEOUT:?}; \
                 start every target with an empty, initialized data directory",
                unhealthy_nodes.len(),
                spec.role
            );
        }
    }

    fn start_clients(&mut self) {
        let layout = &self.driver.layout;
        for gateway in
            layout.map.list_nodes(Role::Gateway).filter(|&gateway| layout.find_target(gateway).is_some())
        {
            self.tasks.spawn(run_clients(self.driver.clone(), gateway));
        }
    }

    async fn post_initial_book(&mut self, scale: f64) -> Result<()> {
        let layout = &self.driver.layout;
        let offer_count =
            OFFER_COUNT * scale * layout.stored_shards.len() as f64 / layout.map.shards.len() as f64;
        if offer_count == 0.0 {
            return Ok(());
        }
        let posts_per_s = INITIAL_POSTS_PER_S.min(offer_count);
        *self.driver.load.write() = Load::InitialBook { posts_per_s };
        self.wait_for(Duration::from_secs_f64(offer_count / posts_per_s)).await?;
        *self.driver.load.write() = Load::Idle;
        self.wait_until_healthy().await
    }

    async fn measure_scale(&mut self, scale: f64, options: &RunOptions) -> Result<StepReport> {
        *self.driver.load.write() = Load::Workload { scale };
        self.wait_for(Duration::from_secs(options.warmup_s.into())).await?;
        let start_usage = UsageSnapshot::fetch(&self.driver.layout, &self.operator)?;
        let duration = Duration::from_secs(options.duration_s.into());
        self.driver.measurements.lock().step = Default::default();
        self.wait_for(duration).await?;
        let samples = std::mem::take(&mut self.driver.measurements.lock().step);
        let end_usage = UsageSnapshot::fetch(&self.driver.layout, &self.operator)?;
        Ok(StepReport::new(&self.driver.layout, scale, duration, samples, [&start_usage, &end_usage]))
    }
}
