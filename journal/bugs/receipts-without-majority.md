# `folkring receipts` waited without limit

**Found by** the clients tester (a model). While a shard had no majority for a committed write, `receipts` without `--follow` never exited.

**Cause.** The command reads up to the commit revision, but pages end at the durable revision. They kept succeeding without progress, so no timeout applied.

**Fix.** A follower that does not wait through outages fails if a committed revision is not readable within the request timeout. `fills` shares the code.
It costs one read of the revision for each such period without progress.

**Test:** `receipts_fails_instead_of_waiting_for_a_shard_without_a_majority`.
