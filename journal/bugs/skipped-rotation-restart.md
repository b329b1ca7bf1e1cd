# A key rotation continued past a machine that had not restarted

The operator's tester (a model) noticed that `rotate-keys activate` succeeds after a `cluster restart` that failed halfway. It replaced every certificate in
the bundle, so the operator could no longer reach the machines that did not trust the new authority, not even to restart them. `finish` had the same effect on
machines that still had their old certificates.

Both steps now first connect to every machine with the certificate and the trusted authorities that the step would produce. They change nothing if a machine
refuses that connection but accepts the current credentials. A machine that is down does not block a rotation, because it loads the bundle when it starts.

The first version accepted a machine if any of its nodes answered. The tester of that fix (a model) let one node restart by itself, which loads the bundle, and the
rotation then ended without a leader. The check now compares each node.

The test is `rotation_step_is_refused_until_every_running_machine_has_loaded_the_previous_one`.
