# Monitoring is slow without sequencers, and incomplete on a starved gateway

A developer (a model) reproduced two leads on a local cluster of three machines. The causes come from reading the code. The first was [fixed later](../status-without-sequencers.md).

**The status without sequencers** is right but late. Each time is from one run on a loaded host.

| Paused sequencers | `/v1/cluster` | `cluster status` | With `--endpoint` |
|---|---|---|---|
| Two of three | 3.8 s | 3.1 s | 5.5 s |
| All | 8.0 s | 4.6 s | 28.3 s |

The gateway waits `request_timeout_ms` for a sequencer, and then twice 1.5 s in its direct probe. The client's first attempts end sooner than that, and the console shows an unknown health after 5 s.
An earlier probe would help, but would compete with the leader's reply [on a slow link](gateway-calls-on-a-slow-link.md).

**`/metrics` had only `ready`** in some scrapes of gateways that ran for 5 to 8% of the time under an overload. Those scrapes took 3 to 8 s. This is the documented response when
[no leader confirms the token](monitoring-on-a-cut-off-gateway.md) within 3 s. The confirmation needs no credit, but it shares a channel to the event loop with the waiting writes.

The confirmation, the counters and the status now use the cancels' channel, which the event loop reads first (`monitoring_overtakes_the_requests_that_wait_for_the_core`). The evidence on real processes is
weak. With a gateway that ran for 6% of the time under scale 0.3, the old code gave two bare scrapes in one of three runs, and the new code none in three.
