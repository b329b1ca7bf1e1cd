# A restore called an outage damage

**Found by** the operator's tester (a model), who killed MinIO while `restore` read an intact log. The error recommended an earlier `--revision`, which
would have dropped acknowledged writes.

**Cause.** Every failed read of a log object or a snapshot counted as damage.

**Fix.** Unless the object is missing or invalid, the error says to repeat the command. It still names the revision, because a bad sector fails a read in the same way. For that reason
the restore also still tries an older snapshot. `--time` no longer skips a snapshot that it cannot read, which may be the only record of a rewind.

**Cost.** With a snapshot that stays unreadable, `--time` fails until its manifest is removed.

**Test.** `failure_of_the_storage_is_not_reported_as_damage`.
