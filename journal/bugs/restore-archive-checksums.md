# A restore accepted a corrupt history archive

**Found by** a tester (a model), once. The storage developer (a model) reproduced it by inverting one bit in a block of a segment. `restore`
succeeded, although it promises to fail instead of restoring less than was asked for. Reads of that block fail, so no answer is wrong.

**Cause.** The restore checked the catalogs, and only the length and the footer of each segment.

**Fix.** It verifies the checksum of every record that the backup refers to, on eight threads, and names a damaged object. The archive may be the
only copy of that object, and one bad block of old history must not prevent the recovery of the book. So `--skip-archive-checksums` selects the earlier check.

**Cost.** A restore reads the whole history archive, so its duration grows with the cluster's age unless the operator passes that option.

**Test.** `restore_refuses_an_archive_with_one_corrupt_block`.
