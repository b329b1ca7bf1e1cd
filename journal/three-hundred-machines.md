# Scale 10 on 300 servers

The target was a p99 of 90 ms at scale 10 on at most 400 one-core servers. We missed it. This entry lists the attempts in order; the linked entries have each change.
Every run is a single one, and no history had a violation.

| Commit | Servers, offers, feeds | Scale 10: p50/p99 in ms | Clear efficiency | Bottleneck that it showed |
|---|---|---|---|---|
| 8d41cbc | 140, 12 million, 30 | 176/1,122 | 0.60 | Followers sent the slices and looked slow. The controller replaced two at once, and their successors copied the whole log from the leader. |
| da48ee8 | The same | 75/152 | 0.9995 | With [storage relays and a repaired chain](leader-roofline.md), the path was long: 32 ms from the leader to durability. |
| The same, with a tick of 14 ms | The same | 74/506 | 0.98 | The leader had no reserve for the burst. |
| f1ad783 | 300, 60 million, 300 | 208/819 | 0.98 | The proxies' caches lagged with the whole book, so two thirds of the validations went to the shards. |
| f1ad783 | 150, 12 million, 30 | 187/918 | 0.95 | [The tick became short under saturation](saturated-leader.md). |
| 821e3bb | 300, 60 million, 300 | 130/618 | 0.974 | The leader's core. Proxies fell from 79 to 54% busy. |
| 821e3bb with [stripes](striped-log.md#on-real-machines) | The same | 76/285 | 0.998 | The burst, and from scale 12 on the proxies |

## Wrong guesses

- **That a fifth of the book would do for a rehearsal.** It hid the cost of a cache of 60 million offers.
- **That the runs were comparable.** The first three had processors with AVX-512. Most servers that we sampled afterwards were an older generation, so part of the step from 152 to 918 ms is hardware.
  Scale 1 on 100 servers had 16/30 to 17/31 ms on the first kind, with commits from da48ee8 to 9d96ed1, and 20/45 to 22/52 later. On the first kind, 50 servers had 16/30 for 170 s without bursts, and
  100 servers had 24/52 at scale 3. We did not run one commit on both, so a regression is not excluded.
- **That more generators make a run valid.** With 56 of them, a third busy, some still lost 60% of their time to the hypervisor.

## The leader and 5% of the machines fail

At scale 10 we paused the leader's process, and cut the power of 15 other servers within a second of that. The cluster was already saturated, with a p99 of 0.7 to 1.2 s. Clearing paused for 406 ms. The p99 reached 4.0 s and was back at 0.6 s after five
seconds. That run's clear efficiency was 0.895, so it gives no recovery time by the workload's definition.

## Lost machines

Three of the 300 virtual machines were lost by the time of that run, which followed scale 12. Either their host took them back or they ran out of memory. Memory is plausible: a proxy reserves its table for the planned book, its
process reached 3.2 GiB, and a machine with a joining proxy and a gateway used 3.4 of 3.9 GiB. A proxy that moves to a spare should not fill its table until that machine's gateway has stopped.
The controller also changed the map 93 times in ten minutes.

## Not measured

- 650 servers: no cluster of more than 500 machines was available.
- Sequencers with four cores: their hosts gave up waiting for the previous run, and the second attempt needed the lost machines.
- Scales between those of the table in `docs/scaling.md`, so its highest scales are lower bounds.
