# Hints that fell behind for the destination of a move

The tester of the core (a model) found this by reading. No write waits for the destination of a slot move, so its [hints](hinted-handoff.md) were extended only periodically, by
one write of 4 MiB in 16 s. Under more load they fell behind the other shards' logs, and `accept-surviving-disks` would have found no log that lists the missing loops.

An extension now continues until it has reached the index at which it aimed. While a destination is down, the witness's disks therefore grow at the rate of the moving slots' log.
The test is `hints_for_the_destination_of_a_move_catch_up_within_one_extension`.
