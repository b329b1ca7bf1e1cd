# A recovery on a slow link counted running sequencers as stopped

`accept-surviving-disks` failed with "only 1 of 3 sequencers are running" in a scenario with links of 6 Mbit/s, after its offers had become 0.6% smaller. Nothing was lost, and the command could be repeated.

A large page delays the other sequencers' heartbeats, so their absence counted only when some reply had just arrived and the last progress was older than `health_timeout`. The trace showed a silence of 2.7 s, and then one
reply that was no progress. The heartbeats were queued behind it, and the check ran before they arrived.

A reply that ends such a silence now starts `health_timeout` again. `machine_logs_that_are_1_mb_ahead_are_recovered_over_links_of_6_mbit_per_s` fails without that, but only with this order of messages.
