# Implementing the old-disk rule on raft-rs

## Problem

[The model](old-disk-model.md) says what is safe: a quorum that counts a restarted voter needs one extra member,
a restarted candidate needs a new term, and responses name the incarnation that they answer. raft-rs counts plain
majorities and has no hook for any of this.

## Options

These were compared by reading the library's source. Only the last was built.

| Option | Why not |
|---|---|
| Patch a copy of the library | About 10,700 lines to maintain for two functions |
| Treat each restart as a lost disk | Safe, but a cold start leaves no voter, so every power loss needs an operator |
| Withhold append responses until they form a quorum | The same responses drive flow control, so a recovering follower could not catch up while another voter is down |
| Use `RawNode` and correct its `Ready` | A `Ready` covers many steps. A response must name the incarnation whose request was stepped, and that is lost by then. |
| Drive `raft::Raft`, and inspect it after each step | Chosen. It depends on public but undocumented fields, hence the exact version pin. |

Granted votes are withheld from the library until they form a quorum. Its commit index is lowered after each step,
in its state and in the messages that it has just created.

## What else followed

- **Voter counts stay odd.** Replacing a voter by single changes passes through two or four voters. With four, one
  of them dead, a restart needs 4 of 4. With two there is no extra member to ask for. Joint consensus keeps both
  halves at three, and the rule applies to each.
- **A snapshot is the state at the start of the retained log**, not at the commit index. Otherwise a new voter would
  count without holding entries that shards may still need. The library refuses a snapshot that does not name
  its recipient, and this one predates the recipient, so entries and snapshots carry whole memberships.
- **The leader applies without its own sync.** `RawNode` returns only entries that are both committed and locally
  durable, which puts the leader's disk on every commit. A stalled leader now keeps committing until it hands over.
- **Heartbeat responses do not wait for a sync.** They promise nothing, because there is no ReadIndex.
- **Voters campaign in a fixed order**, 50 ms apart. A split vote after a 400 ms timeout would use up the one second
  allowed for a failover. Only an election that times out adds seeded jitter.
- **A new cluster starts as recovering too.** Mistaking an emptied directory for a first start is then one rollback.

## Evidence

Each of six guards was switched off in turn: the extra vote, the extra acknowledgement, the new term, the incarnation
in responses, the reset of a restarted follower's progress, and the commit index in heartbeats. Five failed a unit
test. The sixth did not, because the restarted follower's first message always reached the leader before the next
heartbeat. That test now blocks the follower's messages for 300 ms.

The simulator found that a gateway sent the accept command to the one sequencer without a log forever, because it
took the error for an answer. Such a sequencer now stays silent.

Gaps in clearing after a fault of the leader's machine (`folkring bench`, scale 0.02, three local machines, on 8 cores
with a load average near 60):

| Fault | Gap (ms) |
|---|---|
| Power loss | 463, 535 |
| Pause | 590, 486, 472, 500, 489 |
| Partition; one-way partition | 506; 580 |
| 300 ms added to each sync | None |

Two of the five pauses had a second gap when the machine resumed, of 240 and 178 ms. The simulator does not
reproduce it. The catch-up of eleven processes on an overloaded host would explain it, but that is unconfirmed.
A separate run of 156 s at a load average of 65 to 78 had no election other than the one that it forced.

## Accepting the surviving disks lost data

The command lets empty sequencers resume their old ids if the survivors are no majority. The argument was that just
enough of them do, so an election still needs the vote of every survivor. That holds only within one membership.

The simulator had always sent the command through a gateway, to one sequencer, while the command line sends it to all.
After the simulator did the same, seed 6802884 at `3a70cff` forked the log; it was the only failure in about 34,000 seeds.
A voter that had missed a membership change took itself for the only survivor, revived an empty node, and was elected
by it, although a running third voter had every commit.

Sequencers now state the end of their log in each message, and only a voter with the longest executes the command. That
alone is not enough: during joint consensus the outgoing voters can need a revived node, and then outvote an incoming
voter. So every accepted node also refuses candidates with a shorter log. `surviving_disks.rs` has a scenario for each.

## Cost

With three voters, a lost disk followed by a restart of another voter before the replacement completes stops the
cluster until an operator accepts the surviving disks. So does emptying one directory of a stopped cluster.
Continuing automatically would be wrong only if a second disk had been rolled back too, but it would then lose
acknowledged writes.
