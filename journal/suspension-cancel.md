# The cancel that follows a suspension

## Problem

The gateway that took a suspension changed the map, and then sent an ordinary cancel-all. That had two faults with one cause: the cancel belonged to the command, and not to the state.

1. If the gateway failed in between, the offers stayed open until somebody repeated the command. They could not trade, but solvers kept finding loops through them.
2. A cancel-all knows nothing of suspensions. If the member was resumed while it ran, its last part closed the member's new offers, and both commands reported success.

The second was found by reading, and then reproduced on real processes at the first attempt. With 200 offers and one offer in each transaction, the offer that was posted after the
acknowledged resume was closed. We had believed that one id for all copies of the cancel was enough. It stops only a copy that arrives after the first has *ended*.

## Options

| Option | For | Against |
|---|---|---|
| A resume waits for the cancel | A suspension is then atomic | It needs a durable record of unfinished cancels, and a member with 100,000 offers who was suspended by mistake cannot be saved. |
| The map lists the unfinished suspensions, and the controller finishes them | No scan | Another map layout, two more maps per suspension, and a client inside the leader. A restore between the steps loses the list. |
| The map stores each suspension's revision, and the cancel skips later offers | The cancel may run at any time | Twice the size of each map. After a resume it still closes an old offer that the member has just put again. |
| The gateway lists the offers, checks its map, and cancels each by its id | No new message | One transaction per offer, and nobody continues after a failure. It has the last flaw of the row above too. |
| Replicas report the offers as due, in the notice of expiries | No new message | One notice would have two meanings, and an older proxy would ignore it and stall the real expiries. |
| **A proxy task that cancels only under a map that lists the member** | No stored state, and no new rule at the leader | Three new message variants, so it needs cluster version 2 |

## Design

The leader already returns every batch whose map precedes the last change of the controls, from the moment at which it proposes that change. A cancel that was decided under a map with the
suspension therefore precedes the resume in the log, or does not commit. It needs no id, like the middle parts of a cancel-all, and any number of copies may run. The task begins with a round to the
leader, which brings the newest map and a revision that covers every post before the suspension.

Because the task is harmless, anybody may start it. The gateway does so at once, and acknowledges the command when a replica shows no open offer. Each replica also walks through the suspended members of its
slots, 256 every 500 ms, and tells a proxy of those whose oldest open offer has not changed since the last step. So a running cancel gets no rival. A pass takes 25 s for 100,000 suspensions on eight
shards (calculated), and nothing runs while no member is suspended. The scan keeps no record, so restarts, slot moves and restores need no code.

A command that a resume overtakes fails with a message that says so. The cluster cannot tell it from a late copy of a command that had succeeded, which therefore fails too if the member has offers again.
Reporting success for both would have told an operator that open offers were closed.

Until an upgrade is finalized, a proxy may be of the older build. The gateway then uses the fourth option, which never closes an offer that was posted after the resume.

## Checks

The checker had accepted any cancel of the member after a recorded cancel-all with an unknown outcome. The operation `suspension_cancel` explains a transaction only until the resume is acknowledged. The simulator's
operator now starts the cancel 2 s late in a quarter of its suspensions, and resumes without waiting for it in another quarter.

Each of these was removed once, and a scenario in `suspensions.rs` failed: the proxy's check of its map (three scenarios), the leader's check of the admission version (one), and the replicas' scan (four).

## Measurements

Three local machines with two shards ran on a host with a load average above 100, so the times show only that nothing became much slower. `63c583f4` was a release build, and the others were optimized debug builds.
Each cell has all runs.

| Build | One offer | 100,000 offers | 100,000 offers, with the command and every gateway and proxy killed as soon as the map had changed |
|---|---|---|---|
| `63c583f4` | 49 ms | 4.5 s, 6.0 s | Still open after 15 s |
| This design, inline | 66 ms | 5.0 s, 5.9 s | Closed after 6.3 s |
| This design, two stripes and two cache partitions | 54 ms | 5.3 s, 5.9 s | Closed after 5.6 s |
| This build under cluster version 1 | 49 ms | 10.1 s, 10.8 s | Not run; the command must be repeated |
