# Whether a saturated gateway recovers

**Found by** the [benchmarks on one large machine](../large-machine-write-path.md#what-remains). At a steady million requests/s, which is about the gateways' capacity, a run that had once saturated them stayed saturated.

To see whether the state outlasts the load, we ran `overload.toml` at scale 4 with a million offers on 32 cores, with five times the load for 6 s and 10 s of observation afterwards. That is 340,000 and 1.7 million requests/s.

| Code | Recovery (s) | The generator's p99 send delay (s) |
|---|---|---|
| adb3332 | 3.5, 8.0, more than 10 | 2.2, 3.8, 8.6 |
| With [weights for large results](large-write-results.md) | 5.0, 5.3, 7.0 | 2.9, 3.2, 3.8 |

Five runs returned to their earlier rate, and the history check passed in all six. The generator was saturated too and sent its backlog after the burst, so every run is invalid as a measurement. The recovery time
rises with that delay, which probably explains the sixth run, but we did not confirm that.

## In the simulator

Three gateways ran at about 90% of their capacity, with clients that make five attempts, and then got three times that load for a short time.

| A full turn of the event loop | `min_in_flight_requests` | After the burst |
|---|---|---|
| 15 ms | 32 | Full throughput. The backlog of 150 ms of burst was gone after 2.6 s. |
| 111 ms | 1,024 | Full throughput. The p99 fell by about 140 ms per second. |
| 111 ms | 256 | **280 to 1,340 commits per second of 6,400,** until the run ended 5 s later |
| 111 ms | 32 | **280 commits per second,** until the run ended 6 s later |

So there are two effects. A backlog shrinks only by the spare capacity, so a gateway at 99% of its capacity stays busy for a hundred times the length of its backlog. That is no fault, and may be what the benchmarks saw.

The collapse is a fault. A write's latency includes the turns of its own gateway, each of which takes 256 writes. While any role is saturated, the leader limits the base latency to about 30 ms and takes the rest for a
queue, so it keeps reducing the credits. That does not shorten a turn: the gateway decodes as many writes as before, and then refuses most of them for lack of credits. Their retries keep it saturated.
By this reasoning it needs turns of some tens of milliseconds, and fewer than 256 of the least credits for each gateway. An event loop on the large machine needed 0.5 ms for such a turn, so only a gateway that gets very little CPU is affected.

We also limited the gateways of a local cluster to a share of a core, at 51,000 requests/s. With 10%, which was about their need, they recovered 7 s after a burst of 4 s. With 6.5%, clearing fell to almost nothing. The host was
overloaded by other work, so these runs confirm no cause.

These designs were considered and not built.

| Option | Objection |
|---|---|
| A saturated gateway always has credits for one turn | Credits must be able to fall to zero while replicas lag. |
| Limit a turn by time instead of by count | A turn can be long because of other tasks, and fewer writes would then only lower the throughput. |
| Leave the gateways' load and their own delay out of the credit control | It looks right, but needs new fields in each batch and new measurements of every overload. |

**Fix.** The gateway leaves its own delay out by itself, so no message changes. It measures the mean length of its full turns, and subtracts two of them from each latency that it reports, but never
time that the proxy has measured. It also scales its credits and their lease by the same delay. The credits still follow the grant, so lagging replicas still reduce them.

The simulated gateways now commit 6,424 writes per second after the burst, with four seeds and a `min_in_flight_requests` of 256 or 32. Three of those seeds had 891 to 965 at 256.

We also let the gateways of a local cluster run for 8 of every 100 ms, with five times the load for 8 s and a `min_in_flight_requests` of 64. These were development builds on a loaded host, with two runs each. Of 69,306 requests,
18,302 and 17,817 committed before, and 37,217 and 36,577 with this fix, [the later shedding](shedding-after-a-handover.md) and [the smaller batches](one-batch-of-credits.md). The cleared loops did not rise: 431 and 469 before, 424 and 230 after.
The cancel p99 was 1.0 and 0.7 s before, and 1.8 and 0.5 s after. With 300 feeds instead of three, most attempts timed out in both versions, and neither was clearly better.

**Cost.** A gateway with long turns sends larger bursts, behind which cancels can wait.

**Tests.** `saturated_gateways_reduce_the_backlog_of_a_burst` and `slow_saturated_gateways_keep_their_credits`

## A slot move on saturated replicas

The [failed requests of a move on real machines](../faults-on-real-machines.md#growth-on-busy-storage-machines) did not reproduce. In `no_write_needs_a_retry_while_a_slot_move_saturates_the_replicas`, every message
costs a replica 0.8 ms, those of the copy included. The destination saturates and the p99 rises from 7 ms to over 30 ms, but every write commits at its first attempt. That book is small, and the move has not been repeated on real machines.
