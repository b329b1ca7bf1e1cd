# A clock step expired offers after restarts with single fast clocks

**Found by** the core tester (a model). Two of three machines restarted in turn with a clock that was two hours ahead for two seconds, which had no visible effect.
A later step of all clocks by one hour, for three seconds, then expired an offer 30 minutes early. The cluster's time should have gained 0.3 s.

**Cause.** A sequencer remembers the latest time that it has accepted, so that a clock which stepped back counts again as soon as it is corrected. Its first reading
set that memory, although the other sequencers outvoted it. Every later step up to that time looked like a correction. So did one after a single fast clock that the limit had caught up with.

**Fix.** The memory holds only a time that the committed log has reached too. A majority that starts with fast clocks
[still sets it](sequencers-that-start-with-fast-clocks.md).

**Cost.** If all clocks step back before the started sequencers have committed anything, that counts as a [start with slow clocks](slow-clocks-at-a-start.md).

**Test.** `step_expires_no_offer_after_sequencers_started_with_fast_clocks_one_at_a_time`. One row of the unit test of `BoundedClock` now supplies a log time, and three new rows cover a reading that the log has not reached.

**Later.** [Unconfirmed jumps](../unconfirmed-time-jumps.md) removed the memory. The scenario remains.
