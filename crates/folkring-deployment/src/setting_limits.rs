//! Refuses settings with which a cluster would start but not work, such as a timeout that always expires.
//!
//! The rules apply when an operator changes a setting, not when a machine starts, so that an upgrade never
//! prevents a start.

use anyhow::{Result, ensure};
use folkring_role::MAX_DERIVED_TICK_US;
use folkring_wire::Settings;

/// Scheduling and a sync take this long now and then on any machine.
const MIN_EXCHANGE_MS: u64 = 50;
/// Each of these must outlast an exchange of messages, which includes a tick in each direction.
const EXCHANGE_DURATIONS: [&str; 11] = [
    "certify_timeout_ms",
    "election_timeout_ms",
    "fence_timeout_ms",
    "health_timeout_ms",
    "id_retention_ms",
    "proxy_timeout_ms",
    "read_attempt_timeout_ms",
    "request_timeout_ms",
    "revision_retention_ms",
    "stream_timeout_ms",
    "validation_timeout_ms",
];
/// The first setting must be at least this multiple of the second.
const MULTIPLES: [(&str, u64, &str); 4] = [
    ("health_timeout_ms", 2, "health_interval_ms"),
    ("stream_timeout_ms", 2, "stream_heartbeat_ms"),
    ("revocation_timeout_ms", 2, "stream_heartbeat_ms"),
    ("max_in_flight_requests", 1, "min_in_flight_requests"),
];

pub fn check_settings(settings: &Settings) -> Result<()> {
    let values = serde_json::json!(settings);
    let get_value = |name: &str| values[name].as_u64().unwrap_or_else(|| panic!("{name} is not a setting"));
    let batch_interval_us = settings.batch_interval_us;
    let exchange_ms = (batch_interval_us.max(MAX_DERIVED_TICK_US) / 1000 * 2).max(MIN_EXCHANGE_MS);
    for name in EXCHANGE_DURATIONS {
        let value = get_value(name);
        ensure!(
            value >= exchange_ms,
            "setting {name}={value} cannot work: it must be at least {exchange_ms}, the time that an exchange of \
             messages can take with batch_interval_us={batch_interval_us}"
        );
    }
    for (name, multiple, other_name) in MULTIPLES {
        let (value, other_value) = (get_value(name), get_value(other_name));
        let minimum = other_value.saturating_mul(multiple);
        ensure!(
            value >= minimum,
            "setting {name}={value} cannot work with {other_name}={other_value}: it must be at least {minimum}"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_the_defaults_of_every_cluster() {
        check_settings(&Settings::default()).unwrap();
        check_settings(&Settings::for_network()).unwrap();
    }

    #[test]
    fn names_the_setting_that_cannot_work() {
        for (name, value) in [
            ("election_timeout_ms", 1),
            ("health_interval_ms", 5_000),
            ("stream_heartbeat_ms", 250),
            ("max_in_flight_requests", 1),
            ("batch_interval_us", u64::MAX),
        ] {
            let settings = serde_json::from_value(serde_json::json!({ name: value })).unwrap();
            let message = check_settings(&settings).unwrap_err().to_string();
            assert!(message.contains(&format!("{name}={value}")), "{message}");
        }
    }
}
