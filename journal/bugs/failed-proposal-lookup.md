# A failed lookup of a proposal looked like a write's result

**Found by** the clients' tester (a model).

**Symptom.** While a shard was paused, `propose --lookup` printed `UNKNOWN`, "may still commit", both for a cleared loop and for an id that was never submitted. The clients did not retry, because the call had succeeded.

**Cause.** A gateway turns the refusal of a resent task into `UNKNOWN`, since an earlier attempt may have committed. It did that for every task, and a lookup took it for the stored result.

**Fix.** Only a write's outcome can be unknown. Any other task keeps its refusal, and is refused as `UNAVAILABLE` when it times out. The fix has no cost.

**Test.** `proposal_lookup_that_times_out_is_a_failed_read`
