# Late cancels

## The problem

Only the transaction that closed a keyed offer recorded whether its key may be reopened. An owner's cancel that arrived just after the last fill, an expiry or
a sync's cancel was acknowledged and had no effect, so the next `import --sync` listed the offer again. [The check of keys](check-of-keys-and-import.md) hit
that twice in its races (find 5).

The rule is now that a cancel without `allow_reopen` of a keyed offer keeps the key closed for `reopen_unless_cancelled`, from the cancel's revision on, while that offer
is the key's latest. The offer's status, its version and the feed stay as they are. A cancel of an open offer had to stay as cheap as it was, and must never be validated again
because its offer is busy.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not, or why |
|---|---|
| Certify the cancel like a put without a change, with the key's fingerprint, and write a further entry of the key | The candidate, its keys for the leader and the transaction all need the key. A cancel that loses the race to a fill must be validated again. The entry must sort before the earlier one of its offer and after those of later offers, and repeated cancels would have equal index keys. |
| Record every cancel of a closed offer by the offer's id | It needs no flag, but users without keys would pay for a permanent index entry whenever a cancel loses to a fill. |
| **Record the cancel by the offer's id, if the proxy has seen that the offer has a key** | Chosen. Nothing carries the key, and a cancel of an earlier offer of the key is harmless, because no put searches for it. |

## How it works

- The proxy uses the operation `KeyedCancel` if the validated offer has a key, open or closed. That is a byte more in the candidate. If it changes nothing, its transaction has a
  flag of one byte. Cancels of offers without a key have the same bytes as before, and so does the transaction of every cancel that closes an offer.
- The replica writes an entry of the id index under a hash of the offer's id, with the kind of a closed key. Filters, the loader's cache, copies of slots, backups and restores
  therefore handle it without a change. A put with `reopen_unless_cancelled` that would reopen a key searches for that entry, and the filters usually exclude it without a read.
- **A put that finds a closed offer uses that offer's fingerprint instead of the key's.** The key's record can then change in only two ways: another put replaces that same offer, or a late
  cancel names it. Both record this fingerprint in the leader's window of ids, so the put is validated again. A put still has one fingerprint, and a reopening is still a short candidate.
- A cancel that was validated before its offer was adopted lacks the flag. It is validated again only if the offer was edited and closed since, and an adoption has committed since.
  The second validation finds the offer closed, so this happens at most once.
- A late cancel and a reopening both depend on their own revision already, so a recovery of the log cannot keep a reopening and lose an earlier cancel.

The window matters for more than races. Without it, a put that is sent after the cancel's acknowledgement can also reopen the key; the probable cause is a replica that has not applied the cancel yet.

## What it does not cover

- **A cancel-all** closes only open offers. Closed keys are stored by their hashes, so it cannot list those of its member. A mark per member would be possible, but it would end the reopening
  of every key that the member has ever sold out, which the manual has never promised, and every reopening would have to search for it.
- **An offer that got its key after it had closed** does not contain the key, so the proxy sets no flag, and a cancel of it does not count. Covering it is the second option above.
- A cancel of an offer that retention has deleted is rejected with `OFFER_NOT_FOUND`, as before.

## Tests

Four guards were removed one at a time: the leader's record of the fingerprint, the put's use of it, the validation after an adoption, and the replica's entry. Each removal failed
one to five scenarios of `folkring-sim/tests/scenarios/keys.rs`. The races run on an inline and on a wide layout, and require that both orders occur. No cost was timed.
600 random seeds from 9,100,000 on passed, and so did 60 s of the black-box check with faults, which had 1,189 puts and 505 cancels.
That run had no put whose result depends on a late cancel: the check's earlier model also accepts its record.
A further run of 90 s at six times the request rate passed too; whether it had such a put was not determined.
