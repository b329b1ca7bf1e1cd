# A replica that missed a recovery showed a dropped loop

The core tester (a model) let a loop reach only one machine, and ran `accept-surviving-disks` without that machine. When it returned, reads at one fixed revision
showed the loop on some gateways and not on others.

A replica answers any query for a revision that it has applied, also while it catches up. The recovery had dropped the loop but left its revision readable, and
the returning replica still had its old log. Validations and copies already compared log generations, but queries did not.

A query now carries the generation of its sender's map, and a replica in an earlier generation refuses it. So does a gateway that would read a snapshot page for
a peer. A gateway has the new map before it accepts any revision of the new generation, because a recovery raises the revocation version. The cost is one byte per query.

The test is `replica_that_missed_the_recovery_shows_no_dropped_write`.
