//! A rolling upgrade that runs beside the random faults: machines change builds in both directions, and the operator finalizes.

use folkring_gateway::ReadRequest;
use folkring_wire::admin::AdminCommand;
use folkring_wire::version::{ClusterVersion, SUPPORTED_VERSIONS, VersionRange};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};

use crate::{Random, SECOND, Simulation, SimulationConfig, trace};

const OLD_VERSION: ClusterVersion = SUPPORTED_VERSIONS.oldest;
/// In a build with a single version, it has the formats and rules of `OLD_VERSION`.
const NEW_VERSION: ClusterVersion = ClusterVersion(OLD_VERSION.0 + 1);
const OLD_BUILD: VersionRange = VersionRange { oldest: OLD_VERSION, newest: OLD_VERSION };
const NEW_BUILD: VersionRange = VersionRange { oldest: OLD_VERSION, newest: NEW_VERSION };

/// The cluster versions from which a seed selects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum VersionKind {
    /// A third of the seeds are mixed.
    #[default]
    Any,
    /// The run has only the newest version.
    Newest,
    /// The run starts at the previous version, and is upgraded during the faults.
    Mixed,
}

pub(crate) struct RollingUpgrade {
    /// A generator of its own, so that a seed has the same settings and fault kinds with every [`VersionKind`].
    random: Random,
    step_probability: f64,
    /// A machine may then have promised to refuse the old build, so none is rolled back any more.
    has_requested_finalization: bool,
}

impl RollingUpgrade {
    /// Returns `None` if the run has only the newest version.
    pub fn select(config: &mut SimulationConfig, kind: VersionKind) -> Option<Self> {
        let mut random = Random::seed_from_u64(config.seed.rotate_left(32));
        let is_mixed = random.random_ratio(1, 3) && kind == VersionKind::Any || kind == VersionKind::Mixed;
        is_mixed.then(|| {
            config.initial_build = OLD_BUILD;
            Self {
                step_probability: random.random_range(0.03..0.4),
                random,
                has_requested_finalization: false,
            }
        })
    }

    /// May change the build of some machines, or request the finalization.
    pub fn run_step(&mut self, simulation: &mut Simulation) {
        let cluster = &mut simulation.cluster;
        if !self.random.random_bool(self.step_probability) || cluster.map.cluster_version() == NEW_VERSION {
            return;
        }
        let is_rollback = !self.has_requested_finalization && self.random.random_bool(0.2);
        let build = if is_rollback { OLD_BUILD } else { NEW_BUILD };
        let machine_ids = cluster.map.machines.keys().copied();
        let machine_count = machine_ids.len().div_ceil(4);
        let machine_ids = machine_ids
            .filter(|&machine_id| cluster.get_build(machine_id) != build)
            .sample(&mut self.random, machine_count);
        if machine_ids.is_empty() && !is_rollback {
            return self.request_finalization(simulation);
        }
        for machine_id in machine_ids {
            trace!(cluster, "fault: machine {machine_id} gets the build of {build}");
            cluster.count_event(if is_rollback { "simulated_rollbacks" } else { "simulated_build_upgrades" });
            cluster.install_build(machine_id, build);
        }
    }

    fn request_finalization(&mut self, simulation: &mut Simulation) {
        let Simulation { cluster, clients, .. } = simulation;
        trace!(cluster, "fault: finalize the upgrade");
        // Machines that are added later have the new build.
        (cluster.config.initial_build, self.has_requested_finalization) = (NEW_BUILD, true);
        let command = AdminCommand::FinalizeUpgrade { version: NEW_VERSION };
        clients.submit_read(cluster, ReadRequest::Admin(command), None);
    }

    /// Requires that a finalization which the faults have prevented succeeds without them. Other runs end at the old version.
    pub fn complete_finalization(&mut self, simulation: &mut Simulation) {
        if !self.has_requested_finalization || simulation.cluster.map.cluster_version() == NEW_VERSION {
            return;
        }
        simulation.recover_cluster();
        let mut command_time = 0;
        simulation.wait_until("the upgrade is finalized", |simulation| {
            if simulation.cluster.now >= command_time {
                command_time = simulation.cluster.now + SECOND;
                self.request_finalization(simulation);
            }
            simulation.run_workload(1, 0);
            simulation.cluster.map.cluster_version() == NEW_VERSION
        });
    }
}
