# The inline write path at scale 10

The goal was scale 10, with bursts of 15, at a p99 of 90 ms on one-core servers. The path had never run above scale 3. On these machines
a MB through the network costs 5 to 6 ms of CPU time and a packet up to 100 us, so we counted bytes first and instructions second.

Real runs below are single runs of 22 s on 140 servers with the write path of scale 10, 30 feeds and 12 million offers. That book is a fifth
of the workload's, so fewer loops clear. Times are the cleared p50/p99 in ms.

| Commit | Changes | Scale 5 | Scale 10 |
|---|---|---|---|
| 8d41cbc | | 90/844 | 176/1,122, with a clear efficiency of 0.60 |
| da48ee8 | Storage relays, the proxies' projection and the repair of the chain, with a correction of the rule that moves followers | 53/104 | 75/152 |
| | The same with a fixed tick of 14 ms | | 74/506; quiet seconds had a p99 of 78 to 98 |

## Each role per unit of scale

One unit is 34,000 transactions/s and a log of 2.0 MB/s. The measured columns are the median machine of da48ee8 at scale 10, divided by
ten. The roofline is the fewest bytes that the role must move, at 4.9 ms per MB as on a pure relay, plus its measured computation. The last
column extrapolates the measured load to 80%. Proxies saturate [much sooner](#with-the-whole-book) with the whole book.

| Role | MB/s, counted before | Measured now | Busy | Roofline | Saturates near scale |
|---|---|---|---|---|---|
| Leader | 4.8, and 10.8 when a follower lagged | 5.8 | 6.1% | 3.3%: winners in, one log out, 360 ns each | 13 |
| Follower | 11.5 | 5.3 | 3.2% | 2.0%: one log in and one out | 25 |
| Storage relay; the busiest | | 4.0; 5.4 | 3.5%; 4.3% | 2.3%; 3.0% | 19 |
| Zone relay | 6.0 for two children | 4.0 | 2.0% | 2.0% | 27 with four children |
| Standby proxy | 2.0 | 1.4 | 4.3% | 1.6%: the projection, and three cache misses of 50 ns per change | 19 |
| Active proxy, one of 12 | | 2.1 | 5.5% | 2.6% | 15 |
| Write gateway, one of 35 | | 1.6 | 4.1%, of which the stale filter is 0.4% | Not computed | 20 |
| Storage machine, one of 9 groups | | 0.4 | 4.0% | Not computed | 20 |

## Followers sent the slices

We had expected the leader to be the limit, but the count showed that followers were. A loop touches about six shards, and each needs all of it. The
slices for nine storage groups are therefore 2.75 times the log.

| Option | MB/s of a follower per unit | Decision |
|---|---|---|
| As it was: the log in, to the next follower and to a zone relay, and the slices | 11.5 | 172 MB/s in a burst |
| A shard receives only its own legs | 8.9 | Rejected: after the sequencers lose their log, any one slice must complete its loop. |
| One replica of each group forwards its slice to the other two | 7.8 | Rejected: a majority would no longer hide a slow machine. |
| Followers exchange thirds of each entry | No change | Rejected: every commit would need all of them, and the chain already costs the leader one copy. |
| Two storage relays per zone below the follower, and the spare follower feeds the zone relays | 7.0 | One hop shorter than the next, but no follower is left to replace a slow one. |
| **One storage relay below the follower, and two below that if needed** | **6.0** | Chosen |

A storage relay forwards uncommitted entries, so machine logs still sync while Raft commits. The lower ones hold only their children's slots, which
needed a new guard: a machine log that has seen a newer map must not receive a tail that was cut for fewer slots.

Zone relays now carry a projection of 34 bytes per transaction instead of 59, so scale 10 needs 9 of them instead of 18. A projection
copies the middle of each record, which takes 30 ns per transaction. Maps of storage format 2 have machine logs below zone relays, so a relay
refuses any subscriber that needs more than it carries, and sends it the map.

## One stalled follower saturated the leader

The leader served every lagging follower directly for a second. In a chain, one stalled follower makes all its successors lag. The table has the copies
of the log that a simulated leader sent in the second in which one follower after another was paused for 200 ms.

| Rule | Copies |
|---|---|
| Serve lagging followers directly | 3.98, 2.27, 3.15, 2.15 |
| Move the first of them to the end, and repeat the unacknowledged entries along the new chain | 1.14, 1.14, 1.16, 1.20 |

The slowest request took 150 ms under both rules. The leader must also drop the empty append with which the Raft library answers a heartbeat, because it
overtakes the chain and starts a probe. With this repair the chain starts at 9 MiB/s instead of 13, which was not measured alone.

## The longer path set the wrong tick

In da48ee8 an entry took 14 ms to commit and 18 more to be durable, over nine hops. Its size mattered less than we had computed: 280 kB took 29 ms, and
500 kB took 32. So we did not build cut-through forwarding. The run's counters showed four other causes.

- **Reports climbed the whole tree,** and each level waited for its slowest child. Storage relays now report straight to the leader.
- **Half of the verdicts left before their durability,** because they waited one tick. Each then cost a second message to the proxy, the gateway and the
  client. Behind storage relays they now wait three ticks.
- **The tick follows an entry's latency,** and so grew with the number of hops, to 18 ms at a load of 43%. Behind storage relays it follows a third.
- **The certifier's window was too small.** There were 46,000 repeated validations at scale 10, by our estimate 0.7% of the loops, and 844,000 in the run that
  collapsed. Each waited for a round to the shards. The window now grows with the planned load, and the first repetition uses the cache.

| `certifier_benchmark`: repeated validations | 60 ms old | 150 ms old | Allocation |
|---|---|---|---|
| 524,288 entries | 0.087% | 2.0% | 9 ms |
| 2,097,152 entries, for scale 10 | 0.000% | 0.013% | 33 ms |

## The proxy

A standby proxy was 43% busy and an active one 55%, so following the log is most of the work, and more proxies do not help.

| Attempt | ns per change | Result |
|---|---|---|
| Before: `cache_benchmark` with 60 million offers on a quiet machine, with glibc's allocator | 495, 461, 584 | |
| Fills and cancels overwrite padded varints, a compaction parses once, and ids and prefetches have their own loops | 346, 393, 413 | Kept; measured only together |
| Huge pages, in `proxy_benchmark` on a loaded machine | 748 to 635 | Rejected: 24% more memory |

**Wrong guess:** we took compactions for nearly half of the cost and expected to halve it. They were a third. Address translation is
about half of what remains. We also considered fixed-size entries and free lists, and estimated about 200 ns for both; neither was built.

An entry still takes about 6 ms, and it used to be one step that verdicts and requests waited behind. The cache now applies 1,024 transactions at a time, and
answers at a revision inside the entry.

Near its budget a partition now reduces its free space to 8% before it evicts. By computation, evictions used to begin at scale 10.8.

| Scale | Open offers | Cache | Evictions | Peak resident, without the benchmark's own book |
|---|---|---|---|---|
| 10 | 60 million | 2.21 GB | 0 | 2.4 GB, with glibc's allocator |
| 12 | 72 million | 2.58 GB | 0 | 2.9 GB |
| 15 | 90 million | 2.64 GB | 14 million | 3.5 GB |

So a proxy with 4 GiB holds the book up to about scale 12.5. Beyond that it asks the shards for old offers, and has little memory left. We did not run scale 20.

A page of a starting cache waits a tick or two for the log. One at a time gave about 70,000 offers/s by our computation, or a quarter of an hour at
scale 10. Eight shards now supply pages at once, and the background budget allows at least 250,000 offers/s, or four minutes. Two real proxies with
little other load each copied about 20 million offers in 36 s.

### With the whole book

Commit f1ad783 ran on 300 servers with 60 million offers and 300 feeds, on older processors. Scale 10 failed with 208/819 ms, and scale 1 had 28/87 while two proxies
were warming. Proxies were 79% busy, and the leader 78% with 15% stolen. We first suspected evictions, but there was none. Following took an estimated 750 ns per
change, so the caches lagged. A lagging cache sends its requests to the shards, which costs the proxy still more. Proxies also lost 8 to 13% to the hypervisor, and we suspect the
page faults of their compactions.

**The steps were probably a cause too, and our own mistake.** A busy proxy makes only about 340 turns per second, and one step of 1,024 transactions per turn is then no faster than
the log. Later runs with the small book also bypassed their caches. We infer this from counters, and did not reproduce it.

| `cache_benchmark` with mimalloc, two runs each, all at once on a loaded machine | ns per change | Peak resident, with the benchmark's 1.4 GB |
|---|---|---|
| Before | 427, 448 | 4.18 GB |
| Blocks of 128 consecutive revisions share a partition, and an index shares the allocation of its records | 436, 440 | 4.20 GB |
| That, with all partitions in one allocation | 378, 384 | 3.79 GB |
| That, with huge pages | 298, 306 | 4.06 GB |

We had expected 30% fewer cache misses from the blocks, and **they showed no gain**. They stay because the workload names recent offers, which this benchmark does not. Huge pages cost no
memory once the table owns them. A cache that is an entry behind now also takes steps eight times as large. These changes have not run on real machines.

While reading the budget we found that a proxy on a spare machine started with a quarter of the memory, because the spare's gateway still ran. Its partition count
then limited it to 1 GB for good.

## The leader's own work: no gain

A profile of a driven leader had about 55% of its process in the certifier, 11% in copies, 3% in encryption and 2% in checksums and hashes. A received byte is
copied five times, a sent one three times, and a written one four times. Removing all of that would save about 3% of the core,
because the kernel and the tunnel take most of it. We left them.

| Attempt, with both programs at once on one loaded core | ns per candidate |
|---|---|
| Before | 888, 893, 908 |
| Unchecked writes of varints, because `Vec::reserve` was not inlined | 909, 916, 937 |
| That, with operations decoded in place and the book's rules inlined | 880, 888, 904 |

Both were reverted. On a quiet machine a candidate takes 360 ns, and the profile is flat. In the same kind of comparison, the `dist` build profile
did gain: 773 and 779 against 903 and 929 ns per candidate, 3.0 against 3.7 us per request of a proxy, and 382 against 425 ns per change of its cache.

## What remains

The leader receives 1.9 times the log's bytes, because about 115,000 losing loops per second reach it. The rivals of a herd arrive within 60 ms, and a proxy
learns of the winner after about 50. Losers are an estimated 18 of its 58 MB/s.

| Remedy | Estimated share of the leader's core | State |
|---|---|---|
| A proxy holds back a loop that equals one of its own in flight | 4% | Built. It held back 509 of 17,560 candidates in a local run at scale 0.03 with a tick of 25 ms. |
| The same for a loop that shares one leg | 7% | Not built: such a loop can still win, and would be a round trip late. |
| A dictionary of solver names, and rejections that omit what the proxy knows | 2.5% | Not built |

The layout follows the planned load, so a lightly loaded large cluster keeps its storage relays, at about 1.4 ms per hop.
