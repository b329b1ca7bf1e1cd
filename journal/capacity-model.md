# Sizing the roles from the load

## Problem

The first release derived every count from the number of machines, through thresholds at 20 and 300 machines, three fan-outs
and seven relay tiers. At the same load, more machines therefore meant more proxies, storage groups and tiers on the write path.
At scale 1 the cleared p99 was 55 ms on 100 servers and 81 ms on 650, where a loop made 22 hops. Growth also forgot `--proxies`
and `--storage-groups`, eight-core hosts got the layout of one-core ones, and three machines added to three full ones ran only gateways.

## Options

| Option | Result |
|---|---|
| A table of layouts by size and scale | Not built. Machines, cores, requests, offers and feeds are five dimensions. |
| Feedback alone: add a node to whichever role is busy | Not built. A new cluster would be wrong for minutes. The derived tick also absorbs load, so CPU use does not show which role is short. |
| **A cost model per job, with measurement only to raise its input** | Chosen. A new cluster and the controller run the same functions, so a grown cluster has the counts of a planned one. |

Each job has work that every node repeats, such as following the log, and work that its nodes divide. It gets the fewest nodes that
stay below 3,500 packets/s and 60% CPU per core at 1.5 times the planned load.

| Cost at scale 1 | Value | Source |
|---|---|---|
| Packet; megabyte | 100 us; 6 ms | Probes of one-core servers |
| Log; feed | 2.0; 1.1 MB/s | The write-path skeleton, which took them from the product |
| Gateways; proxies, all together | 19 MB/s and 0.3 cores; 9.6 MB/s and 0.11 cores | The same |
| Client messages | 16,000/s each way, at any higher scale too | Fitted to the runs below |
| Storage machines of one zone | 5 MB/s and 0.27 cores | Fitted to the 42% of one group in the runs below |
| Tick | 5 ms + 1.1 ms per scale | Fitted to the skeleton's 6 and 16 ms |
| Usable cores | 2 for a serial role, 4 for a gateway or storage machine | Assumed |

The table of results is in `docs/scaling.md`. **These layouts are arithmetic.** Their alternatives for 15 to 50 machines have not been
compared on real machines; `--write-gateways`, `--proxies` and `--storage-groups` allow that.

## Calibration on 100 one-core servers

The first constants gave scale 1 two storage groups with four shards each, and 23 write gateways. All three were too many.

| Variant at scale 1 | p50/p99, ms | Busy |
|---|---|---|
| Two storage groups, fed by followers | 20.6/37 | |
| One group with 8 shards, fed by the leader | 16.8/37.6 | Storage 67% |
| **One group with 2 shards**; 1 shard was no better | 17.3/34.6 | Storage 42%, with 1.0 GiB |
| 15; **18**; 23 write gateways | 17.3/33; 17.3/35; 16.8/38 | Gateways 48; 41; 38% |

A storage machine now has two shards per core. Two proxies were 49% busy, and three 33 to 44%.

## Too few machines

One number replaces the thresholds: the least factor by which all budgets must be overcommitted for the nodes to fit. A larger
factor raises the fan-outs, so relays disappear by themselves, and it lets sequencers, storage and proxies share machines.

- Reducing the planned load until it fits was the first idea. On 15 machines it would keep 11 for those three roles and leave 4 gateways.
- Overcommitting packets and bytes alike gave 15 machines 6 write gateways and 3 feed gateways, each of those with 110 MB/s, where
  a machine [saturates near 100](role-limits.md). A longer tick saves packets but no bytes. With the tick lengthened by the
  factor's square root, which is a guess, the split is 5 and 4.

## What the simulator showed

- Feed relays first hung below the zone relays at every size. At scale 10 a zone relay has two children, so a gateway was six relays
  deep. Feeds then resumed 721 ms after the loss of the leader and 5% of the machines, against a limit of 700, and a gateway needed more
  than 4 s to leave a slow relay. The feed relays now form their own tree whenever the proxies need several levels: 463 ms.
- Without `StorageGroup` relays, 30 storage machines report to the leader in each tick: 2,400 of its 5,200 messages/s, against a budget of 4,000.
- A planned cluster of 12 or 20 machines was changed by the controller at once. A sequencer that shared a machine moved to an empty
  one that the model had reserved for a gateway. A test now requires that no planned size up to 64 needs a change.

## Jobs instead of roles

A write gateway and a standby proxy are entries in the map, not kinds of process. A failed one is exchanged for a spare by one map
change after `health_timeout`, where a new node would wait 25 s more. The successor takes the same index in the list, because a client
selects its gateway by index. Unlike nodes, jobs do move during a short outage of a zone, since that copies nothing.

## Raising the plan

Storage groups are never removed, so a wrong increase is permanent. The controller uses the least load of three `rebalance_interval`s:
a 20 s import can touch two. It raises the plan only as far as the machines carry it with the whole reserve. Requiring only that the
overcommit factor does not rise changed the plan of 30 machines, which have no spare. The plan never falls.

A forecast of a full disk does not by itself take spare machines. A cluster with small disks and no archive always has that
forecast, and would turn every spare into storage and lengthen its write path. It takes added machines, or spares once every shard is full.
The three machines must be in different zones; otherwise one failure domain would hold a majority of the new shards.
