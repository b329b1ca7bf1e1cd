//! The gateways of one zone fail together.

use folkring_client_core::selection::GatewaySelector;

#[test]
fn every_client_leaves_a_failed_zone_with_its_first_move() {
    for client_index in 0..180 {
        let mut selector =
            GatewaySelector::new(client_index, (0..18).collect(), (18..30).collect(), client_index as u64);
        selector.set_zones((0..30).map(|gateway| (gateway, gateway as u32 % 3)).collect());
        for now_us in [0, 20_000_000] {
            let failed_gateway = selector.active();
            selector.handle_failure(failed_gateway, now_us);
            assert!(
                selector.active() < 18 && selector.active() % 3 != failed_gateway % 3,
                "client {client_index}"
            );
        }
    }
}

#[test]
fn next_standby_is_not_in_the_zone_that_has_just_failed() {
    for (client_index, is_active_lost) in (0..180).flat_map(|index| [(index, false), (index, true)]) {
        let mut selector =
            GatewaySelector::new(client_index, (0..18).collect(), Vec::new(), client_index as u64);
        selector.set_zones((0..18).map(|gateway| (gateway, gateway as u32 % 3)).collect());
        let failed_gateway = if is_active_lost { selector.active() } else { selector.standby() };
        selector.handle_failure(failed_gateway, 0);
        assert_ne!(selector.standby() % 3, failed_gateway % 3, "client {client_index}");
        assert_ne!(selector.standby() % 3, selector.active() % 3, "client {client_index}");
    }
}
