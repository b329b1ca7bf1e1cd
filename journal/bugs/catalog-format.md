# Release 0.2.0 aborted on a new catalog

**Found by** the tester of the storage fixes (a model). The `restore` of 0.2.0 aborted on a backup that referred to a newer history archive.

**Cause.** The [lists of open offers](invented-offer-ids.md) added a variant to the catalogs, which had no version, and the backup kept version 3.

**Fix.** A new backup archive has version 4, which 0.2.0 refuses. That alone is not enough: the `backup` of 0.2.0 must keep working after the servers'
upgrade, and it writes version 3 whatever catalogs the chunks name. So a catalog now begins with a complete one of format 3, whose reader ignores
what follows. The version, 4, and the lists come after it. An unknown version is an error and not a panic.

An existing archive keeps its version. Raising it would stop an old follower at its next start, and take from 0.2.0 the snapshot from before the upgrade,
which is the only way back.

**Cost.** Two bytes for each catalog. If 0.2.0 extends a new catalog, it drops the lists, and lookups in those uploads search as they did before.

**Tests.** `catalog_begins_with_one_of_format_3_and_an_unknown_version_is_an_error` and `new_archive_has_format_4_and_an_older_one_keeps_its_version`.
The fixture `cluster-0.2.0-history-archive` has an archive and a backup that refers to it. `tools.check_upgrade` keeps the old follower running through
an upgrade, and restores its archive with both releases.
