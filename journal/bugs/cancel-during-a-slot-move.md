# A committed cancel-all left an offer open after a recovery

**Found by** the tester of the core (a model), by reading, and then shown in the simulator. A shard had applied a cancel but not synced it, and the offer's slot began to move. A cancel-all found
the offer closed, and the destination stored its result. After the loss of the sequencers' logs, the recovery kept that result and dropped the cancel. The retry gave `COMMITTED`, but the offer was open.

**Cause.** A transaction's [dependencies](stable-revision.md) were only the versions that it replaced. A cancel also depends on the writes that had closed its offers.

**Fix.** A cancel or a cancel-all waits until its slot is stable up to the start of the last move. From there on, both shards store every write to the slot. Copying the earlier writes was no option,
because a cancel-all does not name the closed offers.

**Cost.** When a move starts, cancels can take one more sync and validation. No format changes.

**Test.** `cancel_after_the_start_of_a_slot_move_does_not_survive_without_an_earlier_cancel`.
