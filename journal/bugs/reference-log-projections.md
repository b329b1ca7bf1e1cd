# Five seeds in which a version went backward

## How it showed

A run of 100,000 seeds had five with `VersionRegression`: 90007232, 90017778, 90027948, 90044815 and 90080579. Each lost the sequencers' logs
in a cluster with zone relays, and reported "subscriber 1 received revision N after N". Seed 90007232 also reported `CancelIgnored` and two
`InconsistentRead`.

## Cause

The simulator's reference log ignored every message to or from a relay that projects the log. An entry that reached only those relays before
the loss was therefore beyond the reference log's end, and the removal of the generation's gap mapped its revisions onto that end. In 90007232
the subscriber correctly received 244, 245 and 246, and the checker saw 244 three times.

The three other violations follow from that. The checker replays the subscriber with the most transactions. With the two extra ones, subscriber 1
had 294 and the reference log 293. But subscriber 1 had resubscribed after the new generation's first transaction, which expired the offers 607331 and
941836. So the replayed book kept both open, the cancel-all seemed to miss one, and a snapshot seemed to lack both.

## Fix and evidence

The reference log records the positions and changes of projected batches, and a feed transaction that it lacks fails the run. With only this change
to commit `4081e11`, all five seeds pass, and the trace of 90007232 is the same byte for byte. So the servers did not send a version twice. In all five the
feed did show a write that the recovery dropped, which is a separate matter.

The scenario `reference_log_has_a_dropped_entry_that_only_zone_relays_received` reported "revision 3 after 3" without the fix.

A later run of 150 seeds with lost logs showed the same symptom in seeds 91000084 and 91000141. The reference log ended a generation at its last observed position, although
it had observed later transactions, and so gave several of them one revision. It now ends after the last of either, and both seeds pass every check. The test is
`reference_log_keeps_the_last_transactions_of_a_recovered_log`.
