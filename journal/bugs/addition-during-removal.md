# `add-machines` succeeded for a host that was being removed

**Found by** the operator tester (a model).

**Symptom.** Right after `remove-machine 0`, `add-machines` with the same address exited with status 0 and named machine 0. Seconds later the cluster had no such host.

**Cause.** The leader took any address that was in the map for a retry of its addition.

**Fix.** It refuses the whole command while that machine is being removed, and names `resume-machine`. Cancelling the removal instead would let a late retry of an addition undo it,
and would keep a certificate valid that the operator meant to withdraw. A drained machine stays in the map, so its addition is still a retry.

**Cost.** None.

**Test.** `host_is_added_again_only_after_its_removal_has_ended`
