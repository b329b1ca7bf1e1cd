# The status of several hosts lacked exit reasons

The operator's tester (a model) made a node exit on every start. `cluster status` said only "no report", although the manual promises the reason.

The command read the reason from the supervisor's process table in the cluster's directory, and only a local cluster has it there.

Every node now reads that table once per health interval, and reports the first 400 characters of each reason with its machine's measurements. The API and
the console show the same text. The test is `status_shows_why_a_node_exits`.

## A machine on which no node stays running

That first fix left such a machine without anyone to report.

| Option | Verdict |
|---|---|
| A health report from the failing node | It would keep the controller from replacing the node. |
| The supervisor answers on the node's port | Peers would wait for a timeout instead of being refused. |
| The supervisor answers on a port of its own | Every status would wait for the hosts that are really down. |
| The supervisor sends the reasons to the sequencers | Chosen. It connects as the command line does. |

Once all its nodes have exited, a supervisor sends their reasons after further starts and exits, at most twice per second. A sequencer's process adds them to its own machine's report for 10 s, so no role
sees them, and the status has them with or without a leader. A machine's own report takes precedence. The cost is that a sequencer's health report can carry up to 128 more reasons.

A supervisor that cannot start, or whose map names no current sequencer, still reports nothing. The test is `status_shows_the_exit_reasons_if_no_node_of_the_machine_runs`.
