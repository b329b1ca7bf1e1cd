# Jumps that the clocks did not justify

Both bugs refused writes with `EXPIRY_UNCONFIRMED`, and neither expired or filled an offer wrongly. The fixes change only a sequencer's own vote and the leader's reading of the clocks. They use the existing map record, so they need no cluster version.

## One clock was briefly behind during downtime

**Found by** seed 910117; [the check of frames and wants](../check-of-frames-and-wants.md#one-slow-clock-can-turn-downtime-into-a-jump) has the sequence.

**Cause.** The limit of a sequencer's bounded clock fell to the wall clock at every step back, and only the log time raised it again. That works while the log advances.

**Fix.** The limit falls only when a new log time agrees with the wall clock. Otherwise it advances with the monotonic clock. So a vote is never later than it would have been without the step back.

| Rejected | Reason |
|---|---|
| A leader that has not seen a current log trusts the wall clocks | One restart during a wrong step of all clocks would expire offers for good. |
| The limit never falls | That is the memory which [turned a corrected fast start into a later jump](slow-clocks-at-a-start.md). |
| It falls once the process has seen a current log | A sequencer that runs through the downtime has the same bug. |
| It falls whenever the wall clock is near the log time | A clock that is behind by the length of the downtime is near it. |

**What remains.** A sequencer that *starts* with a slow clock has no earlier reading. If that clock is corrected while the log stands still, and only one other sequencer votes, the downtime is still a jump. The two see the same as if the second had started
during a wrong forward step, where the refusal is right. Seed 201009627 is such a run, and so is `known_issue_start_with_a_slow_clock_turns_downtime_into_a_jump_while_a_sequencer_is_down`.

**Test.** `briefly_slow_clock_does_not_turn_downtime_into_a_jump_while_a_sequencer_is_down`, which replaces the expected failure and adds three variants.

## A small jump outlasted its correction

**Found by** seed 200000942. The sequencers restarted with clocks 4.6 s ahead. With 0.6 s of downtime that was a jump of 5.2 s. The correction by 4.6 s was within the tolerance of 5 s, so the leader took it for noise, and the jump would have lasted for 52 s.

**Fix.** During a jump, the tolerance for clocks that go back is at most half of the jump's size. Ending the jump as soon as its remainder is below 5 s was rejected, because a jump of 5.1 s could then end and begin again with the noise of the readings.

**Test.** `small_jump_ends_when_the_clocks_are_corrected_by_less_than_the_tolerance`.
