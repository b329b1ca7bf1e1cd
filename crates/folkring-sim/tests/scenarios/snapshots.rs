//! Snapshot downloads whose pages gateways share.

use folkring_gateway::ReadRequest;
use folkring_sim::{CrashKind, MILLISECOND};
use folkring_wire::Role;
use folkring_wire::query::{Scan, ScanTable};

use crate::fixture::run_configured_scenario;

#[test]
fn concurrent_downloads_are_complete_without_the_owner_of_their_pages() {
    run_configured_scenario(
        |config| config.machine_count = 6,
        |fixture| {
            for gateway in fixture.cluster.list_nodes(Role::Gateway) {
                fixture.run_workload(30, 10 * MILLISECOND);
                fixture.cluster.crash_node(gateway, CrashKind::PowerLoss);
                let simulation = &mut **fixture;
                let (scan, revision) =
                    (Scan::new(ScanTable::OfferColumns, 3), Some(simulation.cluster.log.get_last_revision()));
                let read_ids = [(); 8].map(|()| {
                    simulation.clients.submit_read(
                        &mut simulation.cluster,
                        ReadRequest::Scan { scan, revision },
                        None,
                    )
                });
                fixture.run_workload(30, 10 * MILLISECOND);
                fixture.wait_until("all downloads have succeeded", |simulation| {
                    read_ids
                        .iter()
                        .all(|&read_id| matches!(simulation.clients.get_read_result(read_id), Some(Ok(_))))
                });
                fixture.cluster.restart_node(gateway);
                fixture.wait_until_healthy();
            }
            fixture.assert_branch_reached("gateway_page_peer_failures");
        },
    );
}
