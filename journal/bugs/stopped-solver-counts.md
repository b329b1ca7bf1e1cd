# A stopped `solve` reported fewer loops than it had cleared

**Found by** the tester of the clients (a model). After SIGINT, the command reported 728 cleared loops, and the cluster had 1,024 receipts.

**Cause.** The command dropped the solver with its pending proposals. The report also listed a proposal with the outcome `UNKNOWN` as not cleared.

**Fix.** After a signal or `--duration-s`, the solver stops searching and waits for those results. The wait ends after 5 s or at the next signal, so that an outage does not delay the exit by the
request timeout. `unknown_count` counts the proposals that have no definite outcome by then.

**Cost.** The command can end up to 5 s later.

**Test.** `stopped_solve_reports_every_loop_that_it_cleared`. Its first version had 1,500 loops and waited on the change feed, and it also passed without the fix.
