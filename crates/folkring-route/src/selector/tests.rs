use super::SwitchCause::{Failed, Return, Slow};
use super::*;

const POLICY: RoutePolicy = RoutePolicy {
    margin_us: 2_000,
    min_hedge_delay_us: 20_000,
    max_hedge_delay_us: 250_000,
    can_leave_together: false,
};
const NEVER_MS: u64 = 1 << 40;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Probe,
    Request,
    Hedge,
}

#[derive(Default)]
struct Outcome {
    /// Each with its time in ms.
    switches: Vec<(u64, Switch<usize>)>,
    hedge_times_ms: Vec<u64>,
}

impl Outcome {
    fn list_targets(&self) -> Vec<(usize, SwitchCause)> {
        self.switches.iter().map(|(_, switch)| (switch.to, switch.cause)).collect()
    }
}

/// Sends a request every 5 ms for 200 s over three routes. `get_delay_ms` receives the time in ms, a route, whether it is
/// current, and whether the message is a probe.
fn run_sender(get_delay_ms: impl Fn(u64, usize, bool, bool) -> u64) -> Outcome {
    let (mut selector, mut outcome) = (RouteSelector::new(POLICY, 0), Outcome::default());
    let mut arrivals = std::collections::BTreeMap::<_, Vec<_>>::new();
    selector.set_routes(&[0, 1, 2]);
    for time_ms in 0..200_000 {
        let now_us = time_ms * 1_000;
        for (kind, route, sent_us) in arrivals.remove(&time_ms).unwrap_or_default() {
            match kind {
                Kind::Probe => selector.record_probe_reply(now_us, route, sent_us, 0),
                Kind::Request | Kind::Hedge => selector.record_answer(now_us, route),
            }
        }
        if let Some(switch) = selector.poll_switch(now_us, Some(0)) {
            outcome.switches.push((time_ms, switch));
        }
        let current = selector.get_current().unwrap();
        let mut messages =
            Vec::from_iter(selector.poll_probes(now_us).into_iter().map(|route| (Kind::Probe, route)));
        if time_ms % 5 == 0 {
            selector.hedger.record_request();
            messages.push((Kind::Request, current));
            if let Some(route) = selector.get_hedge_route().filter(|_| selector.hedger.try_hedge(now_us)) {
                outcome.hedge_times_ms.push(time_ms);
                messages.push((Kind::Hedge, route));
            }
        }
        for (kind, route) in messages {
            let delay_ms = get_delay_ms(time_ms, route, route == current, kind == Kind::Probe);
            arrivals.entry(time_ms + delay_ms).or_default().push((kind, route, now_us));
        }
    }
    outcome
}

#[test]
fn stays_when_all_routes_are_slow() {
    for delay_ms in [300, 400] {
        let outcome = run_sender(|_, _, is_current, _| delay_ms + if is_current { 40 } else { 0 });
        assert_eq!(outcome.switches, []);
    }
}

#[test]
fn hedges_during_short_stalls_of_the_current_route_and_stays() {
    let outcome = run_sender(|time_ms, route, _, _| {
        3 + if route == 0 && time_ms > 1_000 { 45_u64.saturating_sub(time_ms % 2_000) } else { 0 }
    });
    assert_eq!(outcome.switches, []);
    assert_eq!(outcome.hedge_times_ms[..5], [2_025, 2_030, 2_035, 2_040, 2_045]);
}

#[test]
fn stall_behind_all_routes_causes_no_hedge() {
    let outcome = run_sender(|time_ms, _, _, is_probe| {
        3 + if is_probe { 0 } else { 200_u64.saturating_sub(time_ms % 2_000) }
    });
    assert_eq!((outcome.switches, outcome.hedge_times_ms), (vec![], vec![]));
}

#[test]
fn long_stall_behind_all_routes_causes_no_switch() {
    let outcome = run_sender(|time_ms, _, is_current, is_probe| {
        3 + if is_probe { 0 } else { (900 + 30 * u64::from(is_current)).saturating_sub(time_ms % 20_000) }
    });
    assert_eq!(outcome.switches, []);
    assert!(outcome.hedge_times_ms.len() < 500);
}

#[test]
fn leaves_two_dead_routes_with_one_switch_and_returns() {
    let outcome = run_sender(
        |time_ms, route, _, _| {
            if route < 2 && (5_000..8_000).contains(&time_ms) { NEVER_MS } else { 3 }
        },
    );
    assert_eq!(outcome.list_targets(), [(2, Failed), (0, Return)]);
    assert!(outcome.hedge_times_ms[0] < 5_030 && outcome.switches[1].0 < 10_000, "{:?}", outcome.switches);
}

#[test]
fn leaves_a_route_that_answers_only_probes_and_returns_less_and_less_often() {
    let outcome = run_sender(|_, route, _, is_probe| if route == 0 && !is_probe { NEVER_MS } else { 3 });
    assert_eq!(outcome.switches[0].1.cause, Failed);
    assert!(outcome.switches[0].0 < 500 && outcome.switches.len() < 10, "{:?}", outcome.switches);
}

#[test]
fn returns_less_and_less_often_to_a_route_that_is_slow_only_under_load() {
    let outcome = run_sender(|_, route, is_current, _| if route == 0 && is_current { 20 } else { 3 });
    let returns = outcome.switches.iter().filter(|(_, switch)| switch.cause == Return);
    assert_eq!(Vec::from_iter(returns.map(|(time_ms, _)| time_ms / 10_000 * 10)), [10, 30, 70, 150]);
}

#[test]
fn leaves_a_slow_replacement_for_the_third_route() {
    let outcome =
        run_sender(|time_ms, route, _, _| if route == 0 || (route == 2 && time_ms > 5_000) { 20 } else { 3 });
    assert_eq!(outcome.list_targets(), [(2, Slow), (1, Slow)]);
}

#[test]
fn keeps_a_replacement_until_the_preferred_route_changes() {
    let mut selector = RouteSelector::new(POLICY, 0);
    selector.set_routes(&[0, 1]);
    selector.leave_route(0, Failed);
    let current_routes = [[0, 2, 1], [3, 2, 1]].map(|routes| {
        selector.set_routes(&routes);
        selector.get_current()
    });
    assert_eq!(current_routes, [Some(1), Some(3)]);
}

#[test]
fn growing_delay_that_both_routes_report_causes_no_hedge() {
    let mut selector = RouteSelector::new(POLICY, 0);
    selector.set_routes(&[0, 1]);
    selector.hedger.record_wait(1_000);
    for now_us in (0..200_000).step_by(1_000) {
        selector.poll_switch(now_us, Some(0));
        for route in selector.poll_probes(now_us) {
            selector.record_probe_reply(now_us, route, now_us, now_us);
            selector.poll_switch(now_us, Some(0));
            assert_eq!(selector.get_hedge_route(), None, "at {now_us} us");
        }
    }
}

/// The two standbys win the probes in turn, and a hedge takes longer than the interval between two probes.
#[test]
fn leaves_a_dead_route_although_each_hedge_is_answered_by_an_earlier_standby() {
    let mut selector = RouteSelector::new(POLICY, 0);
    selector.set_routes(&[0, 1, 2]);
    selector.hedger.record_wait(5_000);
    let (mut standby, mut arrivals) = (1, Vec::new());
    let switch_ms = (0..2_000).find(|time_ms| {
        let now_us = time_ms * 1_000;
        let has_switched = selector.poll_switch(now_us, Some(0)).is_some();
        if let Some(hedge_route) = selector.get_hedge_route() {
            let answers = arrivals.extract_if(.., |route| *route != hedge_route);
            answers.for_each(|route| selector.record_answer(now_us, route));
            arrivals.push(hedge_route);
        }
        if !selector.poll_probes(now_us).is_empty() {
            standby = 3 - standby;
            selector.record_probe_reply(now_us, standby, now_us, 0);
        }
        has_switched
    });
    assert!(switch_ms.is_some_and(|time_ms| time_ms <= 250), "switch_ms is {switch_ms:?}");
}
