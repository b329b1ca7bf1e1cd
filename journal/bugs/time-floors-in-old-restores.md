# Release 0.2.0 misread the time floors of a continued backup

**Found by** a model that read the change of formats. The storage developer (a model) reproduced it: after an upgrade, a rewind and a snapshot into the old archive,
release 0.2.0 restored a cluster that answered a valid receipt position with `REVISION_EXPIRED`.

**Cause.** The [floors](fill-horizon-after-a-rewind.md) are appended to a list in which that release takes every value without a flag for the end of an epoch.

**Fix.** The three highest bits of each appended value are set. The values then have the flag of a time boundary, and lie beyond every revision, where a boundary has no effect. That release
restores no fill horizon, so it does not need the floors.

**Cost.** About ten more bytes for each floor.

**Test.** `floors_end_no_epoch_for_a_reader_of_format_3`.
