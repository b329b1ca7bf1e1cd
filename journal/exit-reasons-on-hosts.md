# The status of several hosts lacked exit reasons

The operator's tester (a model) made a node exit on every start. `cluster status` said only "no report", although the manual promises the reason.

The command read the reason from the supervisor's process table in the cluster's directory, and only a local cluster has it there.

Every node now reads that table once per health interval, and reports the first 400 characters of each reason with its machine's measurements. The API and
the console show the same text. The test is `status_shows_why_a_node_exits`.

A machine on which no node stays running still reports nothing, which `known_issue_status_lacks_the_exit_reason_if_no_node_of_the_machine_runs` shows. Two designs
for that case were rejected. A health report from the failing node would keep the controller from replacing it. A supervisor that answers on the node's port
would make peers wait for a timeout instead of being refused.
