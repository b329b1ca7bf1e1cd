# A slot move's fenced source stopped the expiries of its destination

**Found by** the core tester (a model). During a slot move whose source had lost its majority, nine offers of the healthy destination were still `OPEN` 20 s after their `expires_at`.

**Cause.** The destination also reported the due offers of the slots that it was copying. The leader refuses a whole notice if the owner of any of its offers is fenced.

**Fix.** A replica reports only the offers of slots that its shard owns, also after the log time was set back.

**Cost.** During a move, the destination skips the source's due offers at each check.

**Test.** `notice_of_a_slot_moves_destination_has_no_offer_of_the_source`.
