# A moved slot hid the destination's local history

**Found by** the tester of the history (a model). After one archived slot had moved to a shard, the fills of all its other slots were read from
the archive, and failed during an outage, although no local file had been removed.

**Cause.** A replica had one evicted revision and one set of evicted id times for all slots, and the import of a slot raised both.

**Fix.** It also records what the copy of each slot omitted. The common values remain as a quick upper bound, and apply to every slot in a
checkpoint of format 3. Using the slot's current archive record instead was rejected, because that grows with each upload.

**Cost.** A checkpoint record of about 20 bytes for each copied slot, and storage format 4.

**Test.** `slot_move_makes_only_the_moved_slots_need_the_archive`.
