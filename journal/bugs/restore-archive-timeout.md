# One slow response of the history archive failed a restore

**Found by** the operator tester (a model), with a proxy that delayed one response by 4 s. `restore --archive` failed at its last step.

**Cause.** It read the history archive with a node's timeout of 3 s, which assumes that a client waits and that the caller retries.

**Fix.** The requests of a restore have the timeouts and the ten retries of a backup. A read of up to 1 MiB has the timeout of small objects.

**Cost.** An unreachable archive is reported after minutes instead of seconds. The check of the archive still sends its requests one after another, so it
takes time in proportion to the archive's size.

**Test.** `request_of_a_restore_outlasts_the_timeout_of_a_node`.
