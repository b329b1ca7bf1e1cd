# A full shard kept its last slots

**Found by** a tester (a model), on a cluster whose first three disks were full and to which three machines had been added.

**Symptom.** Each full shard gave away all but three of its slots. The members of those slots could never post again.

**Cause.** A shard gives up a quarter of its slots at a time, and the division rounded down.

**Fix.** It rounds up. That made a shard without slots common, which exposed a second rule: a storage group was added for full disks
only while every shard owned a slot. The rule now asks only whether every shard is full. A new group is not full, so it still ends the growth.

**Cost.** None.

**Test.** `full_shard_gives_up_its_last_slot_and_a_group_is_added_when_the_others_are_full_too`
