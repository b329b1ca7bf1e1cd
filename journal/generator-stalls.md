# Measuring past the generators' stalls

## Problem

Nearly every run on small virtual machines was invalid by the rule that the p99 send delay stays within 2 ms. With 22 generators of four cores, the median one
lost 12 to 21% of its time to its hypervisor. The cleared p99 of 78 to 87 ms therefore said little about the servers, and no change to them could be judged by it.

The report also had no figure for a short outage. `recovery_ms` read 0 for a gap of 380 ms, because retries kept the clear efficiency of every window above 0.9.

## Who notices a stall

| Option | Verdict |
|---|---|
| The send delay of each request | Misses a stall between the send and the response |
| How late the worker wakes up | The thread that reads responses delays it on one core, so a burst of responses after a server's stall would look like a stall of the generator |
| Stolen time in `/proc/stat` | Has a resolution of 10 ms, and does not say when |
| A thread per core with the highest real-time priority, which only sleeps for 2 ms | Chosen. It reads no socket and shares only the list of stalls. |

Without the privilege for that priority, a saturated generator also delays this thread. That is still the generator's own delay.

## Which requests to omit

The obvious rule omits each request whose latency overlaps a stall. **It hides the servers' stalls.** A request that waits for 400 ms overlaps a stall of its generator
far more often than one that waits for 20 ms, so the rule selects against exactly the requests that matter. A generator that stalls every 300 ms keeps 90% of the fast
requests, and none of those that took longer than 300 ms.

The chosen rule omits a request if a stall overlaps a fixed window from its scheduled time. That decision is a function of the schedule and the stalls alone, so:

- Whatever the servers do, the same requests are kept. A server's stall keeps its share of them, unless the generators stall at the same moment.
  In that case the second keeps less than 70% of its loops, and the timeline shows the p99 of all.
- A kept request has no stall within the window. The share of requests that finish within the window is thus the servers' own, and a longer latency can only be overstated.

Gaps in clearing and failed attempts are never filtered. `keeps_a_server_stall_although_all_its_slowest_requests_overlap_a_generator_stall` fails with the obvious rule.

We applied each rule to the same recorded loops of two runs on 100 one-core servers with 80 one-core generators. Cells are the omitted share, then the p99 and the p99.9 in ms.

| Rule | Shortest stall | Scale 1 without a fault | 1.5 times the load, with the loss and return of a failure domain |
|---|---|---|---|
| All requests | | 68, 178 | 438, 1,081 |
| The whole latency | 5 ms | 4%: 50, 85 | 8%: **305, 743** |
| The whole latency | 2 ms | 9%: 47, 78 | 14%: **272, 662** |
| Window of 25 ms | 5 ms | 4%: 54, 106 | 6%: 420, 1,062 |
| **Window of 50 ms** | **5 ms** | 6%: 51, 95 | 8%: 413, 1,050 |
| Window of 100 ms | 5 ms | 9%: 50, 89 | 13%: 404, 1,045 |
| Window of 50 ms | 2 ms | 12%: 48, 82 | 15%: 408, 1,029 |
| Window of 50 ms | 10 ms | 3%: 55, 110 | 5%: 415, 1,058 |

The obvious rule would have removed a third of the fault's real tail. The window is the workload's limit for the p99. A threshold of 2 ms gains another 3 ms, but omits twice
as much, which would make the figure invalid on a worse day.

Two delays of the generators remain in the stall-free figure. One is the backlog after a long stall. The other is a herd's copy that leaves late because the generator that built it stalled.
The stall-free p99 send delay shows their sum, which was 1.7 ms against 7.5 for all requests.

## One-core generators

They needed no change beyond this measure, and `multi_host.py` now lets only the first generator wait for the cluster's health. At scale 1, each of 80 generators had 2,600 packets/s and was 43% busy.
The median one lost 4% of its time and stalled for 0.4% of it, but the worst lost 64% and stalled for 34%. That single machine and two others set the p99 of all requests.

From scale 2 on, the slowest few of them saturate, and their backlog then [sets the feed lag](failover-on-real-machines.md#more-load). Generators with four cores are better there.

**Tried:** `--send-interval-us 1500` instead of 500 lowered the median generator's load from 43 to 39%, and raised the stall-free p99 send delay from 1.7 to 2.5 ms. The default stays.

## Gaps

A gap used to be 100 ms without any acknowledgement. A retry of an earlier commit, or one generator that reads its socket late, divides such a gap into pieces, and with 80 generators one
is nearly always late. A gap is now the interval with the largest deficit against a tenth of the mean rate, at a resolution of 1 ms. It counts if 30 loops would clear in it, which is 3 ms at peak load.

## Faults on several hosts

Faults that another tool injected came up to 6.5 s late, and hit roles that had been read from the map before the run. The generator now selects the target a second before each fault, with the same
code as for a local cluster, and `multi_host.py` applies it there. A partition is a rule of nftables on the target, so TCP's retransmissions and timeouts are real. Outbound packets are
dropped before they leave, which the sender's TCP sees as a local error. It backs off as after a loss, but keeps its congestion window.
