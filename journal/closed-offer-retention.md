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

Replicas compact at different times, which needed three more rules:

- Validations and reads hide an offer by log time, whether or not its record still exists.
- The certifier repeats the validation of a cancel that is older than `request_timeout_ms` of log time, and deletion
  waits that much longer. A delayed candidate therefore cannot refer to a deleted offer.
- A cancel's `OFFER_NOT_FOUND` is logged, because an earlier attempt that still saw the offer could otherwise commit
  after the rejection.

The horizon comes from each node's settings, not from a log entry, which would be a new record type. If the values
differ or are raised, one replica can validate a cancel whose offer another has deleted. That replica answers the
retry with `ID_EXPIRED`. A logged, monotonic horizon would close this gap.
