# A restore called an outage damage

**Found by** the operator's tester (a model), who killed MinIO while `restore` read an intact log. The error recommended an earlier `--revision`, which
would have dropped acknowledged writes.

**Cause.** Every failed read of a log object or a snapshot counted as damage.

**Fix.** Unless the object is missing or invalid, the error says to repeat the command. It still names the revision, because a bad sector fails a read in the same way. For that reason
the restore also still tries an older snapshot. `--time` no longer skips a snapshot that it cannot read, which may be the only record of a rewind.
The tester of that fix (a model) emptied the directory, as an unmount does. So an object now counts as missing only while `archive.json` is present. The next tester found the same for listings.

**Cost.** With a snapshot that stays unreadable, `--time` fails until its manifest is removed.

**Tests.** `failure_of_the_storage_is_not_reported_as_damage` and `missing_object_is_damage_only_while_the_archive_is_present`.
