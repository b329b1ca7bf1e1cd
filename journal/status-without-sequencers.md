# The status without sequencers

**Problem.** With every sequencer silent, `cluster status --endpoint` took 29 s ([first report](bugs/slow-monitoring-routes.md)). The gateway waited `request_timeout_ms` for a sequencer, and then asked the
sequencers and the nodes directly, one after the other. That took 8 s, and the client abandoned its attempts of 2, 4, 6 and 8 s.

**Decision.** The gateway already asks the leader to confirm the caller's token, and gives up after 3 s. That small exchange now decides whether a leader is reachable. Without a confirmation the gateway no longer waits
for the leader's status. It starts the direct probe after 1.5 s, and asks the sequencers and the nodes at the same time, so the result is ready when the confirmation times out.

| Seven local machines, those of the five sequencers | Release af3ef0f | Now |
|---|---|---|
| Paused, with `--endpoint` | 29.0 to 29.2 s | 1.5 to 5.4 s |
| Killed, with `--endpoint` | 11.1 s | 0.0 to 0.3 s |
| Paused, with `--directory` | 4.5 s | 4.5 s |

Each range has four commands during one outage, on a busy host. The first command is the slowest, because the client abandons its first attempt after 2 s. Once the gateway knows that it is behind the log, the confirmation fails at once.

**Rejected.** A shorter timeout for the leader's status would fail [on a slow link](bugs/gateway-calls-on-a-slow-link.md), where that large reply takes longer than the confirmation. A probe from the start would compete with it there.

**Test.** `gateway_reports_an_outage_without_waiting_for_the_silent_sequencers`.
