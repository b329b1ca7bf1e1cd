# Whether a saturated gateway recovers

**Found by** the [benchmarks on one large machine](large-machine-write-path.md#what-remains). At a steady million requests/s, which is about the gateways' capacity, a run that had once saturated them stayed saturated.

To see whether the state outlasts the load, we ran `overload.toml` at scale 4 with a million offers on 32 cores, with five times the load for 6 s and 10 s of observation afterwards. That is 340,000 and 1.7 million requests/s.

| Code | Recovery (s) | The generator's p99 send delay (s) |
|---|---|---|
| adb3332 | 3.5, 8.0, more than 10 | 2.2, 3.8, 8.6 |
| With [weights for large results](large-write-results.md) | 5.0, 5.3, 7.0 | 2.9, 3.2, 3.8 |

Five runs returned to their earlier rate, and the history check passed in all six. The generator was saturated too and sent its backlog after the burst, so every run is invalid as a measurement. The recovery time
rises with that delay, which probably explains the sixth run, but we did not confirm that.

**Not fixed.** Near its capacity, a gateway can still stay saturated until the load falls, because queueing and retries raise its cost per request. No deterministic test shows that.
