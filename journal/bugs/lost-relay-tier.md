# The loss of all relays of one tier

The tester of the core (a model) killed the three zone relays of 40 machines. All writes stopped, and the relays were never replaced. A node below several relays had no
other log source, and its health reports travel through that source. So most machines looked silent, in which case the controller replaces nothing.

A node whose relays have all been silent now adds a follower to its alternates. It waits one second per level of relays above it, so that the level below the failed one
usually takes over before the gateways of a large cluster turn to the sequencers. It returns when its preferred relay does. The rule also covers feed relays and the top storage relays.

We did not add the follower to the map's `log_sources`. Stored maps would have lacked it, and every election would have sent a part of the gateways to the sequencers.

The followers carry the failed relays' load until those are replaced. The test is `writes_continue_and_relays_are_replaced_after_the_loss_of_a_whole_tier`.
