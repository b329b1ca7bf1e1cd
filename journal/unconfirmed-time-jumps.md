# Offers inside a jump of the clocks wait

**Problem.** Sequencers that started with clocks a year ahead expired every offer for good. [That entry](bugs/sequencers-that-start-with-fast-clocks.md) proves that such a start cannot be told from a year
of downtime, and rejects three behaviours: to expire, to fill, and to stop until an operator confirms. Four expected-failure tests showed it and the [related mistakes](bugs/slow-clocks-at-a-start.md) after a later step.

The proof assumes that the cluster must decide at once. But only the offers whose expiry lies inside the jump depend on the answer, and refusing a write to them is right in both runs.

## The rule

The map records a `TimeJump`: the time that elapsed time explains, the clocks' time, and the revision. Both times then advance alike. `ExpiryTimes::classify_offer` is a pure function of that record, an entry's
log time and the offer, so the certifier, the proxies and the shards agree, and a failover or a restart loses nothing.

| The offer's `expires_at` | Writes other than a cancel | Status |
|---|---|---|
| Reached without the jump | `REJECTED` | `EXPIRED` |
| Reached only with the jump | `REFUSED` with `EXPIRY_UNCONFIRMED` | `OPEN` |
| Not reached | Commit | `OPEN` |

The record ends when the clocks go back, when an operator confirms it, or after an hour.

## Decisions

**Which offers wait.**

| Option | Judgement |
|---|---|
| Those whose expiry is between the jump's two ends | With clocks two hours fast for ten minutes, ten minutes' worth of offers just beyond the end still close two hours early. |
| All that only the new time has reached | The simplest, but after every night of downtime no new offer would show `EXPIRED` for an hour. |
| **Those, except offers that received their terms and an expiry beyond the jump's end under the new time** | No offer from before the jump closes early. It costs a bounded scan on the shards. |

**Steps of running clocks.** They used to move the log time 10% faster, and offers stayed fillable. If the step was right, expired offers were filled for ten times its size. To avoid that after slow clocks, each
sequencer remembered the latest time that it had accepted and returned to it at once. That memory caused the mistaken later steps. Now every step of more than 5 s is a jump, and the memory is gone.

| Option | Judgement |
|---|---|
| The log time follows every jump | A wrong step of 3 s would put wrong times into receipts, and make `restore --time` ambiguous for a year. |
| The log time follows none | `committed_at` would be wrong for an hour after real downtime. |
| **It follows a jump at a start, or back to a time from which it was set back** | Elapsed time is evidence against the other steps. |

A small step is confirmed after ten times its size, which keeps the earlier bound: a wrong step expires an offer early by at most a tenth of its duration.

At first, each voter's bounded clock followed the unconfirmed time. Two of 500 random runs then expired an offer 0.3 to 0.4 s early: a large step was corrected to an offset below the tolerance, which counted at once.
The bounded clocks now follow the confirmed time.

**Backward steps.** A record for them would let the correction of slow clocks count at once, but it is the same memory again. Holding offers during a backward step would also keep corrected clocks from
restoring service. So the log time stands still for a minute, as before. A correction within that minute is explained by elapsed time. A later one is a jump.

**A rejection follows the status.** A write to an offer that was due but still open used to be rejected without a log entry. That needed three mechanisms to stay final: a peak time per rewind, a scan for the offers
below it, and a stable time with an extra synced entry. The peak time would also have closed the very offers that a corrected jump must keep. Now the certifier logs the offer's expiry and has the write
validated again, so the rejection depends on a version like any other. All three mechanisms are deleted, and the rewinds remain only as a list for `restore --time`.

A dry run logs nothing, so the proxy still rejects it by the time. A lagging replica can report the time of a jump that the map has already taken back, so the proxy's own clock must agree. Otherwise it refuses.

**The floors stay.** A log time that never decreases would remove them, but a confirmed jump of a year would then expire every new offer for a year after the clocks are corrected.

**The status** reports a problem only while an open offer expires inside the jump, which the replicas' earliest expiries show. The first version reported every jump, so a script that starts a cluster in
the morning and waits for `healthy` would have waited an hour for nothing.

**Clients** do not retry this refusal, which would take their whole timeout for each loop. The reference solver leaves the offer out for 30 s, so `solve --until-idle` ends.

## Cost and limits

- After more than an hour of real downtime, old offers that expire until an hour after the start show it late, and the status is `degraded` while one waits. None is filled.
- During a wrong step of running clocks, loops on offers inside it are refused. They used to clear.
- A start that is less than an hour ahead counts as downtime, as does a wrong time that lasts for an hour. A restored cluster has no earlier time to compare with.
- An offer that is posted or edited during a wrong jump, with an expiry just beyond its end, closes by the wrong time.
- If all clocks step back for over a minute during a mass expiry, the offers that are still open can be filled again until the clocks are corrected, like all others that expire meanwhile.

## The rules in detail

This is the behaviour at commit `63c583f4`.

| Event | Effect | Recovery |
|---|---|---|
| The sequencers start with clocks that are at most an hour ahead. | That counts as downtime, so offers expire. | Correct the clocks. |
| They start with clocks that are further ahead, or after longer downtime. | A *jump* begins, and the cluster's time follows the clocks at once. | None after downtime. Otherwise correct the clocks. |
| A new or restored cluster first starts with clocks that are ahead. | It has no earlier time to compare with, so offers expire by those clocks. | Correct the clocks. |
| The clocks step forward by more than 5 s while the sequencers run. | A jump begins. The cluster's time follows when the jump is confirmed, or at once if it was set back from there. | Correct the clocks if they are wrong. |
| The clocks step back. | The cluster's time stands still, so offers expire late. After a minute it is set back to the clocks. | Correct the clocks. After that minute, the correction is a jump. |

During a jump the cluster serves, but an offer that has expired only by the new time stays `OPEN`. Its owner can cancel it, and any other write to it is `REFUSED`
with `EXPIRY_UNCONFIRMED`. An offer that is posted or edited during the jump, with an expiry after the jump's end, expires by the cluster's time. The [metrics](../docs/monitoring.md)
show every jump, and `cluster status` and the console report a problem while an offer waits for it. A jump survives failovers and restarts, and ends in one of two ways:

- The clocks are corrected. The cluster's time returns at once, and those offers can be filled again.
- It is confirmed, and those offers expire for good. That happens after an hour or ten times the jump's size, whichever is shorter, or at once with
  `folkring cluster confirm-time`. A later correction of the clocks still restores the cluster's time, within a minute.

A jump does not delete request ids or fills at once. Their age ignores the jump until the new time has lasted for their retention period,
or for 24 hours if that is shorter, even if the jump is confirmed.

When the cluster's time is set back, `committed_at` decreases, so order records by revision. No expired offer reopens,
and no id is executed twice. With `fill_retention_ms`, nothing that has expired returns. If the ages of fills already include the time that is
taken back, deletion pauses until the clocks reach that time again, so no new fill is deleted early. To end a long pause, [back up and restore](../docs/backup.md) the cluster.

`cluster status` reports a sequencer whose clock is more than 5 s from the cluster's time, and any machine whose clock is more than 60 s from the median of all machines.
