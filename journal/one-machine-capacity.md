# What limits one large machine

Scale 4 was the highest that had passed on 32 cores, against a target of 8. Scale 6 had failed with a p99 of 69 ms, and nobody had profiled the full book.
This entry has the search for that limit, the final table of where the time goes, and each target with what stands in its way.

All figures are from 32-core AMD EPYC virtual machines that run the cluster and the generator. "Stolen" is the mean number of cores that waited for the hypervisor.

## The search

`experiments/burst-scheduling/rotate.py` applies a burst every 4 s, and changes the threads' cores and policies from outside between two bursts, so that the variants share a run and a host.
The builds were `--release` within a few commits of `63c583f4`. Cells are the p99 of each burst in ms.

| Rates of scale 6, 6 million offers | Bursts | Stolen |
|---|---|---|
| The defaults: six cores reserved for gateways and proxies, and 12 for the generator's pairs of a real-time worker and its clients | 43, 52, 54 | 0.9 |
| The clients' threads on any unreserved core | 157, 104, 102 | 1.9 |
| The clients' threads with real-time priority | 61, 118, 62 | 1.7 |
| No reserved cores | 324, 86, 101 | 1.5 |
| Neither reserved cores nor pinned clients | 672, 338, 104 | 1.3 |
| Nothing pinned | 733, 549, 864 | 2.1 |
| The defaults with 15 workers, in another run | 51, 65, 74 | 0.5 |

| Rates of scale 7, 3.5 million offers, one run each on a quiet host | Tick, ms | Bursts; with idle priority for the replicas' background threads | Other seconds | Cores in a burst: all; workers |
|---|---|---|---|---|
| The defaults | 6.4 | 62, 44; 52, 65 | 21 | 25.7; 5.3 |
| A send interval of 1 ms instead of 0.5 | 5.7 | 42, 70; 36, 59 | 20 | 26.4; 4.9 |
| That, and 9 workers | 5.2 | 45, 61; 52, 52 | 19 | 24.8; 4.3 |
| That interval, and a fixed tick | 9 | 45, 41; 38, 45 | 29 | 24.6; 4.8 |
| That, and 9 workers | 9 | 60, 52; 59, 54 | 30 | 23.7; 4.5 |
| That interval and a longer tick, with 0.4 to 1.4 stolen cores | 12 | 68, 70; 66, 124 | 39 | 25.2; 5.3 |

**None of these became a change.** The present placement beat every alternative. A tick of 9 ms saves about 1.5 cores, but its gain in the bursts is within their spread, and it adds 9 ms to all other seconds.
The layout is not the limit either: the map never changed during these runs, and in a burst the event loops of gateways and proxies used on average half of their cores.

**The host decides.** With the full book, scale 6 passed for 50 s with a p99 of 31 ms while 0.02 cores were stolen. On another host that stole about 4, the same scale with a burst every 4 s collapsed: the servers refused 20 million
attempts, and the generator was 0.9 s late. That run also tried idle priority for whole replicas, which may have contributed, because lagging replicas lower the credits.

Wrong guesses:

- **That the six reserved cores are wasted,** because they are half idle. Opening them to other threads gave the worst rows. We think that a gateway's event loop which waits for a core holds up 110 clients at once.
- **That the tick ignores the machine's load,** as [an earlier entry](write-path-cpu.md#what-stands-in-the-way) says. It follows the higher of the thread's and the machine's load, but takes about a second to do so, which is as long as a burst.
- **That the connection threads would follow the number of messages.** A tick of 9 ms removed a quarter of the messages and only 2 to 8% of their time. We did not find out why.
