# Deleting closed offers

A review found that compactions kept every closed offer, so no retention setting bounded the disk.

Deleting by age alone is wrong. A cancel's stored result holds only the offer id, its request id may be permanent,
and a cancel of an offer that is already closed can commit at any later time, into any later run.

| Option | Why not |
|---|---|
| Store the offer in the cancel's result | Changes the log or history format, and existing results would still need their offers |
| Write a pin entry for each cancel | Existing histories have no pins |
| Look for references only in the compacted runs | Misses a later cancel of a closed offer |
| Scan all results for each compaction | Quadratic in the number of runs |

The choice is a sweep, at most eight times per retention period: one scan collects the references, and the
compactions that follow share them. It holds 8 bytes of memory per reference until they finish. Its cost on a large
history was not measured. Without `fill_retention_ms`, no sweep runs.

## Which offers are old

Replicas compact at different times, so validations and reads hide an offer by log time, whether or not its record
still exists.

**First design: each node derived the horizon from its own `fill_retention_ms`.** It avoided a new record type, and
needed two more rules: a cancel had a deadline of `request_timeout_ms`, and a cancel's `OFFER_NOT_FOUND` was logged.
It was wrong when the values differed or were raised, as in every rolling change of the setting. One replica could
then validate a cancel whose offer another had deleted, and the latter answered the retry with `ID_EXPIRED`.

**Now: the leader logs a monotonic horizon**, as it does for ids, and no other role reads the setting. A cancel's
candidate carries a lower bound of its offer's closing time, and the certifier repeats the validation if the horizon
has passed that bound. Every cancel that refers to an offer therefore precedes the entry that hides the offer, which
makes both extra rules unnecessary. The cost is 6 bytes per cancel between proxy and leader.

## The rules in detail

This is the behaviour at commit `63c583f4`.

With `fill_retention_ms` set, reads omit an offer that closed longer ago, and a new write to it is rejected with
`OFFER_NOT_FOUND`. A retry still returns its original result. Space is freed after the longer of this and
`id_retention_ms`, plus up to an eighth. The leader applies its value and logs the resulting time for all replicas, so
raising the value does not restore what has already expired.

Listings omit expired fills. The fill stream never skips one: it gives `REVISION_EXPIRED` once the fill or its offer is gone. The logged time advances
in steps of 1/64 of the value, and of at least a second. Once it is set, `/v1/fills` lists in revision order and has all legs of a loop on
one page, even if they exceed `page_size`. A loop that expires during the listing may be omitted.
