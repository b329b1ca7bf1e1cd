# Cancels with large replies took all credits

**Found by** the tester of the gateway's fixes (a model). The [weights of large results](large-write-results.md) had made it worse.

**Symptom.** One member kept 3,000 cancel-alls, or cancels of an offer with 1,024 wants, in flight. The gateway refused up to nine in ten posts of another subject as `OVERLOADED`.

**Cause.** Cancels are admitted until their weight exceeds the credits plus a reserve, and each took its weight in credits: 16 for a cancel-all and 65 for the large offer.
A few hundred of them left no credit.

**Fix.** Every cancel takes one credit. Its whole weight counts toward the limit on cancels in flight, now also for a cancel-all that finds the queues empty, so the bound on
the replies is unchanged. Cancels of offers with at most 32 wants are admitted as before.

**Failed attempt.** When the leader's credit controller also counted such a cancel as one write, the limit on cancels in flight stayed low, and a batch of them timed out.
The controller therefore still learns the whole weight.

**Cost.** A burst of cancel-alls now shares the cluster's capacity with other writes.

**Test.** `post_passes_a_backlog_of_cancels_with_large_replies`
