# A check of frame relays, packed wants and paged downloads

An independent check of what changed between `e0fbd5f0` and `7adfbe82`: [frame relays](frame-relays.md), [snapshot copies](paged-downloads.md), [packed wants](packed-wants.md), the gateway's write path, the
graceful stop, the credits and the paced catch-up. It found no lost write and no wrong answer, one broken promise, one needless refusal, and two tests that packing had made slow.

All runs were single runs on one busy host, so their latencies say little. The first two black-box runs used the build of a branch from a few minutes before that commit.

## The promises, and how each was checked

| Promise | Run | Result |
|---|---|---|
| The five [promises](../docs/guarantees.md), the outcomes, linearizable reads, one feed for all, members' events | `tools.promise_check` with `--machines 54 --wide`, the size at which a local cluster had frame relays. It had 61 faults of 14 kinds, among them kills and pauses of frame relays, graceful stops, empty disks and layout changes. | 91,886 exchanges and 133,220 feed events; no violation |
| The same, with the archive, lost logs and rolling restarts | Three machines, 34 faults | 78,822 exchanges; no violation |
| The same, with the default faults | Five machines with `--wide`, 18 faults, after the fix below | 60,311 exchanges; no violation |
| A feed resumes on any gateway without a gap, in every encoding, with `goods`, and without references for a solver | 13 subscribers on 54 machines changed their gateway 747 times, and often went back up to 30 revisions. Machines were killed, paused or stopped 26 times, 10 times a frame relay's. A decoder written from the manual compared each stream with the writers' own model. | All equal. The whole feed had 11,872 changes, but the six members' streams had only 28. |
| `REJECTED` is final, also from the gateway's filter | `wide-faults.toml` at scale 0.03 on 54 machines, with 16 wants and 20% duplicates. The gateways stopped 95% of the stale proposals. | 460,647 requests; no violation |
| A planned stop fails no request | `rolling-restart.toml` at scale 0.02 on 54 machines, twice | No violation, and no request stayed unresolved. See [below](#attempts-that-failed-during-a-rolling-restart). |
| Data of release 0.2.0 opens whole | That release wrote 700 requests, once with tiny memtables. This build then added 1,500, with a slot move, a change to stripes and partitions, and an emptied disk in between. | Lookups, both snapshot encodings and the retry of every write matched at four points. |
| A download in pages outlasts its revision | Five downloads of 1,750 offers while the book changed, four of them for over 100 s. One slot had 150 offers of 1,024 wants. | **One failed.** |
| All of them, in the simulator | 750 wide seeds from 141,000,000, 750 inline seeds from 141,000,750, and 200 wide seeds on 100 machines from 141,001,500 | No failure |

The black-box check used to give every offer four small wants. It now draws 3, 4, 16, 64 or 1,024, with close or distant goods and limits from 1 to 2^63 - 1. The runs of the feeds, the upgrade and the downloads had such offers too, with edits, fills and loops.
The tool's own tests keep the small wants, because they copy the record once per seeded violation.

## A shared copy served only the download that started it

A gateway keeps one copy per revision, and downloads share a revision whenever they name it or the book is idle. The copy began at the slot of the download that started it, and stopped when any download had its last page. It then
stayed in the table, so no other was started. A download with pages of 5 offers beside one with pages of 500 therefore failed with 410 after 103 s.

A copy now has every slot, and stops early only when it is evicted. That costs the shards the first two pages again, and the rest of a copy that a fast client has overtaken. The same five downloads then passed.
`slow_download_outlasts_the_revision_that_it_shares_with_a_fast_one` fails without the fix.

The manual also allowed 60 s before the second page, although the copy starts only then and can take 20 s. A small book passed with 58 s, but a large one on a busy cluster need not, so it now says 30 s.

## One slow clock can turn downtime into a jump

Seed 910117 of an earlier build ended with `EXPIRY_UNCONFIRMED`, although only one machine's clock was ever wrong.

1. The log stood still from 3 s to 32 s, and one of three sequencers had lost its log, so two voted.
2. One voter's clock stepped back and returned. Its bounded clock then lagged by 23 s, because only a confirmed log time raises that limit, and nothing committed.
3. The other voter had started at 15 s. As the leader, it could explain only the time since then, and the bounded clocks of a majority did not confirm the rest.
4. It recorded the other 12 s as a jump. Writes to offers that expired inside it were refused, which lasts ten times as long as the jump.

That is safe, and `cluster confirm-time` ends it. The leader could trust the wall clocks whenever it has not seen a current log, but a common forward step just after a start would then expire offers for good. So it stays open, as
`known_issue_briefly_slow_clock_turns_downtime_into_a_jump_while_a_sequencer_is_down`. That scenario has no jump without the clock's step. It was [fixed later](bugs/needless-time-jumps.md).

## Attempts that failed during a rolling restart

The first run, with 64 wants, text ids and `SAME_TERMS`, had 845 timeouts and 15 `UNAVAILABLE` among 332,576 attempts. Most of the slow requests' time was in the stages `client_queue` and `client_network`, and the host's load average was above 50.
That fits the [generator's saturation with 300 fleets](rolling-restarts.md#the-first-runs), but was not proven. The second run, with the default offers on a quieter host, had one `UNAVAILABLE` and no timeout. Retries resolved all of them.

## The changed tests

| Test | Verdict |
|---|---|
| `overload::wide::bulk_load_...`, at a round trip of 60 ms | **Weaker.** It required 90% of the capacity, and is now a known issue with a floor of 60%. It had passed only while the simulator charged the wide leader nothing. The README lists it. |
| Two tests of `api::books`, which nobody had changed | Their 1,024 equal wants packed to a twentieth of the size, so filling the log took 78 s instead of 5. They now use offers that packing cannot shrink. A search for other such fixtures found none. |
| The other large offers | They kept about their size. |
| `backlog_ends_although_...`, and the known issue of refusals on the wide path | The replacement allows no refusal instead of 3,000, on four seeds that include the former two. The known issue had twelve seeds, so eight of those are no longer run. |
| `stalls_that_recur_under_every_leader_...`, and two tests of the failure detector | They follow changed rules: two takeovers instead of three, and later faults, because a new leader may stall. The stall in `own_stall_...` shrank from 400 to 80 ms, which still exceeds the timeout. |
| The others | Their assertions are equal or stricter, or follow a changed message or layout. Of the credit controller's tests, which moved, only the names were compared, and none is missing. |

## Not tried

- Real machines, TLS, and any rate above scale 0.03. So the credits and the pacing of catch-up never met an overload or a long backlog outside the simulator.
- A second level of frame relays, and members' streams at a high rate.
- A paged download of a large book, or with a fault during its copy, and the limits of 64 copies and 4 GiB.
- Backups and the archive of release 0.2.0 with wide offers.
