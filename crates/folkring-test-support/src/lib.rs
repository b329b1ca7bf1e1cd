//! Builders that the unit tests of several crates share.

pub mod candidates;
pub mod log;

use folkring_book::*;
use folkring_role::Context;
use folkring_topology::plan_cluster;
use folkring_wire::task::PreparedWrite;
use folkring_wire::{ClusterMap, Role, Settings};

pub fn build_context(role: Role, settings: Settings) -> Context {
    let map = build_map(3);
    let node_id = map.list_nodes(role).next().unwrap();
    Context::new(node_id, 1, map.into(), settings.into())
}

pub fn prepare_write(subject: &str, id: &str, operation: Operation) -> PreparedWrite {
    PreparedWrite::new(
        WriteRequest { subject: subject.into(), request_id: id.into(), operation },
        &mut Vec::new(),
    )
    .unwrap()
}

/// A loop over offers 1 to 3 of slot 0, each at `version`.
pub fn prepare_proposal(subject: &str, id: &str, version: u64, version_check: VersionCheck) -> PreparedWrite {
    let build_leg = |index| Leg {
        offer_id: OfferId::new(Revision(index), Slot(0)),
        version: Revision(version),
        quantity: 1,
        want_index: 0,
    };
    prepare_write(
        subject,
        id,
        Operation::Propose(Proposal {
            legs: (1..=3).map(build_leg).collect(),
            version_check,
            dry_run: false,
        }),
    )
}

pub fn build_map(machine_count: usize) -> ClusterMap {
    plan_cluster(vec![Default::default(); machine_count], &Default::default()).unwrap()
}
