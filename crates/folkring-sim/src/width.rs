//! Random wide layouts, and changes between them.

use folkring_gateway::ReadRequest;
use folkring_topology::{CACHE_COPY_COUNT, Width};
use folkring_wire::admin::AdminCommand;
use folkring_wire::map::{LayoutChange, Override, REPLICA_COUNT};
use rand::{RngExt, SeedableRng};

use crate::{Random, Simulation, SimulationConfig, trace};

/// The layouts from which a seed selects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum LayoutKind {
    /// Half of the seeds start inline.
    #[default]
    Any,
    /// The run stays inline.
    Inline,
    /// The run starts with stripes, cache partitions or both.
    Wide,
}

/// Each part is absent from a quarter of the results.
fn generate_width(random: &mut Random) -> Width {
    let (stripe_count, partition_count) = (random.random_range(0..=3), random.random_range(0..=3));
    Width {
        stripe_count,
        partition_count,
        write_gateways_follow_log: partition_count == 0 || random.random(),
    }
}

/// Returns whether the layout should change as the faults begin, since a change takes about as long as a run. The choices come
/// from a generator of their own, so that a seed has the same settings and fault kinds with every [`LayoutKind`].
pub(crate) fn select_layout(config: &mut SimulationConfig, kind: LayoutKind) -> bool {
    let random = &mut Random::seed_from_u64(!config.seed);
    let is_wide = random.random::<bool>() && kind == LayoutKind::Any || kind == LayoutKind::Wide;
    let mut widths = std::iter::repeat_with(|| generate_width(random));
    let width = widths.find(|&width| width != Width::INLINE).expect("the iterator is endless");
    if is_wide {
        config.set_wide_layout(width.stripe_count, width.partition_count);
        config.topology.wide_plan.write_gateways_follow_log = Some(width.write_gateways_follow_log);
        // A cluster that is large enough for relays keeps them.
        if config.machine_count > 15 {
            config.machine_count +=
                width.stripe_count * REPLICA_COUNT + width.partition_count * CACHE_COPY_COUNT;
        }
    }
    kind != LayoutKind::Inline && random.random_bool(0.2)
}

impl Simulation {
    /// Submits the operator's command, and does not wait for its result.
    pub fn request_width(&mut self, width: Width) {
        let command = AdminCommand::SetLayout(LayoutChange {
            stripe_count: Some(Override::Fixed(width.stripe_count)),
            cache_partition_count: Some(Override::Fixed(width.partition_count)),
            write_gateways_follow_log: Some(Override::Fixed(width.write_gateways_follow_log)),
            ..LayoutChange::default()
        });
        self.clients.submit_read(&mut self.cluster, ReadRequest::Admin(command), None);
    }

    pub(crate) fn request_random_width(&mut self) {
        let random = &mut self.cluster.random;
        let width = if random.random_bool(0.2) { Width::INLINE } else { generate_width(random) };
        trace!(self.cluster, "fault: change the layout to {width:?}");
        self.cluster.count_event("simulated_layout_changes");
        self.request_width(width);
    }
}
