# Replicas did not move to an added failure domain

**Found by** the operator's tester (a model).

**Symptom.** A cluster that was created in two racks reported a majority in one failure domain. After a machine was added in a third rack, as the manual
advises, nothing moved.

**Cause.** Placement separates replicas by zone. With fewer than three domains, a new cluster spreads each domain over several zones, and a machine
kept its zone for good. The added machine joined a zone that already had its replica.

**Fix.** The controller gives all machines the zones of a new cluster once there are three domains, if a named domain spans zones or a zone has no
machine. The rule that returns nodes to a zone after an outage then moves them. Doing this in the controller, and not in `add-machines`, also
repairs a stored cluster, and one that has lost a zone through removals. Ranking hosts by domain as well as by zone was the alternative, but
storage groups, relays and links all rely on zones alone.

**Cost.** Up to a third of the replicas are copied once. As in a new cluster, the third domain takes one replica of every shard however few machines it has.

**Tests.** `replicas_and_sequencers_move_to_machines_that_are_added_in_a_third_failure_domain`, `fourth_failure_domain_takes_over_the_zone_of_a_removed_one`
