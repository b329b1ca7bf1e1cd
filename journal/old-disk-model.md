# Model-checking the old-disk rule and the write path

## Problem

A voter cannot tell an old copy of its disk from a plain restart, and Raft assumes that a voter never forgets.
The planned rule: a restarted voter is *recovering* until it holds a committed entry proposed after its restart,
and a quorum that counts a recovering voter needs one extra member. Nobody had checked it.

## Result: the rule alone is unsafe

It repairs quorum intersection when a *voter* forgets. It misses that a *candidate* forgets too. With three
voters and one rollback (shortest trace, 10 steps):

1. B wins term 2 with A's vote and proposes X. Its append to C is delayed.
2. B restarts on its term-1 disk and campaigns for term 2 again.
3. A grants again, as Raft allows, because it voted for B in that term. C grants. That is 3 of 3.
4. B proposes Y. The delayed append arrives. X and Y now have the same term and index, and Raft's log matching
   takes them to be equal forever.

The first fix: a recovering candidate gets a vote only in a term that is new to the voter. That is not enough
either. A's original vote, delayed past B's restart, elects B again (11 steps). So a response must also name the
incarnation that it answers. Both cases were suspected while writing the model, and the search confirmed that
each guard is necessary even when the other is present.

With both, `cargo run --release -p folkring-model --example old_disk -- BOUNDS` finds no violation:

| Voters | Max term | Entries | Restarts | Delayed calls | Disk copies | States (symmetry reduced) |
|---|---|---|---|---|---|---|
| 3 | 2 | 2 | 1 | 2 | 0 | 2,947,238 |
| 3 | 2 | 2 | 2 | 1 | 1 | 7,833,673 |
| 3 | 3 | 3 | 1 | 0 | 1 | 1,706,135 |
| 3 | 3 | 2 | 2 | 0 | 0 | 361,409 |
| 5 | 2 | 2 | 1 | 0 | 0 | 585,430 |

Every part of the original rule is necessary too: the extra member in elections, in commits and in ReadIndex
(7 steps each); a recovery entry that is committed, and new (8 each). Two simultaneous rollbacks break it (8).

## Keeping the search small

- A request and its response are one step, except for a budget of delayed calls. Each unit of that budget costs
  about 16 times the states (187,196 with one, 2,947,238 with two). Both shortest new counterexamples use a delayed call.
- Wrong guess: the incarnation counterexample would need two delayed votes, which made the tests take 50 s. One
  delayed vote and one fresh vote suffice, and the tests take 6 s.
- In the write path, a step chooses the revision that a gateway or replica has applied, so replicas need no
  state and retries need no bound. Verdicts do not interact, so the model follows one. Six requests then have
  55,856 states with no violation, and each of 13 removed guards has a counterexample within 12,000.
