# Clock steps

**Problem.** The log time was the latest time that a majority of the sequencers' clocks had reached. That assumes independent clocks, but machines share
a time source, and a local cluster has one clock. With all clocks a year ahead for 3 s (through `LD_PRELOAD`), an offer with 30 days left expired, and
every UUIDv7 write got `ID_EXPIRED` from then on, also after a restart or a restore. `cluster status` showed nothing. With `fill_retention_ms` set, the
same step would have deleted every fill. The simulator missed it because it only ever made one clock wrong.

There are four separate questions.

## 1. How far may the log time advance?

| Option | Judgement |
|---|---|
| The leader bounds it by its own monotonic clock | An election during the step forgets the bound. |
| **Each sequencer bounds its own vote** | An election changes nothing, and one process that restarts during the step is outvoted. |
| Accept a step that has lasted for an hour | Only delays the loss, and an expiry cannot be undone. |

A vote gains at most 10% on the monotonic clock, so the step above costs 0.3 s, and a true correction of 1 s is absorbed in 10 s. A large true correction
needs a restart, which the status says. The reference is `CLOCK_BOOTTIME`: `CLOCK_MONOTONIC` stops while a laptop sleeps, so every wake-up would look like a step.
The bound never falls below a time that the sequencer has accepted, because otherwise the return from a backward step would itself count as a forward step. The price is that a sequencer that has
accepted a wrong future time does not resist a second step up to that time until it restarts. At first the bound never decreased at all. The
[promise check](promise-check.md) showed that the 10% of all earlier steps then added up, and took effect at once with the next step.

## 2. What may a jump across a restart delete?

It looks like downtime, so offers expire. The horizons, which delete data, advance only by the leader's running time until the process has seen no jump for
the retention, or for 24 hours if that is shorter. Running time alone, without that catch-up, would add every downtime to the retention for good.

## 3. How does an id horizon in the future recover?

The first idea was to lower it to the present whenever it is ahead of the clocks. But "the horizon is a year ahead" and "the clocks are a year behind" are the same
observation, and in the second case that would execute deleted ids again. Promise 5 would depend on a clock.

The horizon had two jobs: permission to delete, and evidence of deletion. They are now separate. A replica records the times of the ids that it has really deleted, in
at most 16 ranges, and copies and backups carry them. The horizon can then follow the clocks in both directions. A single maximum instead of ranges
fails when the wrong time lasts long enough for ids of that time to be deleted.

Data of 0.1.0 has no such record. Its horizon counts as "anything before this may be deleted", and is cut back to the present when it is in the future. That is
the one place that trusts a clock. It ends when the replica deletes a later id, about one retention after the upgrade.

## 4. What about a log time that stays a year ahead?

Ids work without an answer to this, but for a year every receipt would have the same wrong `committed_at`, every new offer with an expiry would expire at once, and the
mechanisms that count periods of log time would stand still. So after the clocks of a majority have been behind for a minute, the leader sets the log time back.

The danger is an offer that was due but whose status had not yet changed. Writes to it were rejected, finally and without a log entry. Logging those rejections was the
obvious fix, but it needs the request hashes that the proxy omits from most loops, up to 20 bytes more for each loop with an expiring offer. Instead the map
records the revision and time of the rewind, and an offer version from before it keeps that time.

The fill horizon cannot be lowered, because replicas would then differ in the closed offers that they still have. Later fills get a [time floor](bugs/fill-horizon-after-a-rewind.md) instead.

## Future-dated ids

Refusing a UUIDv7 that is far ahead would bound them simply, but a client with a fast clock works with 0.1.0, and during a backward step every correct
client looks like one. They remain valid, and bounding their memory is the job of the history store, as it is for text ids.

## Later

[Unconfirmed jumps](unconfirmed-time-jumps.md) replaced the slew for steps above 5 s and the memory in section 1, the expiry in section 2, and the time that an offer version kept in section 4.

## The rules in detail

This is the behaviour at commit `63c583f4`.

An entry's time is the latest that the clocks of a majority of voters have reached, so one fast clock cannot expire an offer. It also advances by the elapsed
time unless a majority's clocks are behind that, so a slow clock and a stopped voter together cannot stop it. Each voter
[bounds its clock](../crates/folkring-consensus/src/clock.rs) by elapsed monotonic time, and the leader
[records](../crates/folkring-sequencer/src/leader/log_time.rs) a forward jump in the map before it certifies another write. Whether an offer has expired is then a
[function](../crates/folkring-wire/src/map/time_jump.rs) of the entry's time and that record. A write to an expired offer that is still open first logs its expiry, so no rejection depends on a time.
