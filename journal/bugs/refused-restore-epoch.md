# A refused restore used up an epoch

**Found by** reading. A restore with an impossible setting, or whose last writes failed, kept its epoch number. An archive has 32.

**Cause.** The number was returned only after an error in loading the archive. Settings were checked later, when the cluster was created.

**Fix.** Every error returns the number, and removes what the restore has written. Settings are checked before the archive is loaded. A
killed restore still keeps its number, because the archive cannot tell it from one that succeeded.

**Cost.** None.

**Test.** `refused_restore_uses_no_epoch`.
