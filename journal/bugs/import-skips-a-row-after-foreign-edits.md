# An import skips a new row after edits that it cannot see

**Found by** the tester of the last import fixes (a model). Neither case is fixed, no fix was tried, and neither has a test.

A member has a cancelled offer of 6. A file with rows of 6 and 20 is imported, and another subject corrects the 20 to 6. A later file with a new row of 20 then posts nothing.
The same happens with one subject if an import corrects the 20 to 30 and the owner edits it to 6. This is a regression of the fix for [an owner's edit](import-owner-edit.md),
which stays because its bug posted offers that nobody intended.

**Cause.** `compute_coverage` takes the last write that it can see for the last write of any import. The model in `random_histories.rs` has the same rule, so it does not notice.

A solver's token receives no `client_reference`, so a dry run with it counts every open offer as absent. Release 0.2.0 does that too.
