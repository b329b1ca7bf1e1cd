# Feeds stalled on dead gateways

**Found by** the benchmark tester (a model). After the silent loss of a zone in `faults.toml`, 297 of 300 feeds stalled for 10 s and more.

**Cause.** The cluster gives the write job to surviving gateways and lists all others for reads. With 42 machines, `read_endpoints` was then exactly the 9 dead gateways.
A feed closed its working stream because its gateway had left that list. It used a write gateway only when all listed ones were unhealthy, and it marked one per 3 s.
Reads and downloads also tried the dead gateways one at a time.

**Fix.** A feed keeps its stream until the assigned gateway has answered a probe. A silent feed, and a call that still fails after 250 ms, ping the next gateway
before they use it. If that has not answered after 250 ms, the client pings all others and takes the first that answers. Those that do not answer become unhealthy.
A download pings a gateway that has sent nothing for a second, and all gateways if that ping fails.

**Rejected.**

- The tester's experiment probed before a move, and let a feed race against any healthy gateway from the second silence on. Its choices were still sequential, and single feeds stalled for up to 9.4 s.
- Omitting dead gateways from the list needs their health in the map, and does not help until the client has read the next list.
- Pinging all gateways at the first silence would make every client open hundreds of connections in each stall of a large cluster.

**Measurements.** One zone of a local cluster was stopped with SIGSTOP for 15 s, under `folkring.toml` at scale 0.01 with 300 feeds, on 32 cores. The table has the feed
lag in ms, with no time excluded. The versions before and after the fix alternated three times, and have the median and the range. The experiment ran once. No run had a violation.

| Machines | Figure | Before | The experiment | After |
|---|---|---|---|---|
| 42 | p99 | 12,976 (12,648 to 13,959) | 258 | 197 (165 to 205) |
| 42 | Maximum | 15,204 (14,221 to 15,335) | 3,883 | 1,851 (1,040 to 2,785) |
| 50 | p99 | 6,586 (5,341 to 6,652) | 256 | 212 (152 to 216) |
| 50 | Maximum | 13,763 (12,321 to 13,894) | 9,372 | 766 (647 to 971) |

The cause of the maxima above a second was not traced. With 30, 39 and 45 machines, the tester found 1 or 2 live gateways among 8 to 12 listed ones, and a p99 of 6.3 to 9.4 s before the fix.

**Cost.** A feed opens one more connection before it moves or races against a silent stream. A client that meets two dead gateways opens one to every gateway, at most once
in 2 s. So does a client whose gateway fails and whose pings need over 250 ms.

**What remains.** A gateway that is cut off from its cluster but not from the client answers pings, so the client still tries such gateways one at a time.

**Tests:** the six in [`dead_gateways.rs`](../../crates/folkring-client/tests/dead_gateways.rs).

## Two regressions

The tester of this fix (a model) found both.

- A pause of the feed gateways for 1 s moved every feed to a write gateway for good. A feed on a write gateway now returns to its assigned one after 5 s, once that answers a probe. The test is
  `feed_returns_from_a_write_gateway_when_the_assigned_one_recovers`.
- A read returned to the cut-off gateway that had just failed, because that answered a ping before the distant healthy ones. Unhealthy gateways are now pinged only after all healthy ones have failed,
  which can add 2 s. The test is `read_prefers_a_distant_gateway_to_the_one_that_has_failed`.
