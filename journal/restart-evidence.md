# Restarts that waited for an operator

## Problem

Under [the old-disk rule](old-disk-rule.md) every restart is a possible rollback, and a quorum that counts the restarted
voter needs one extra member. An audit found two states in which that stopped a cluster whose data was intact.

1. On six machines, a sequencer's machine died and the leader's process restarted 5 s later. The cluster had three
   voters, so an election needed the dead one, and replacing it needed a leader.
2. All machines restarted, one from a disk copy older than its sequencer's last rebuild. The copy had the sequencer's
   former Raft id, so only two of the three required votes could be cast.

## Five voters from five machines

Five voters need four after a restart, so they tolerate the first state even if the leader's whole machine reboots. The
cost is two more copies of the log. The leader still sends each entry twice, because followers forward it.

The voter count is a function of the machines in service, and the controller follows it at every run. That covers new,
grown and stored clusters with one rule. Three consequences were not obvious at first.

- **The count must also fall.** A cluster of five machines could be drained to three, and that would have been refused.
  Joint consensus removes two voters, and only then does the controller delete their nodes. In the other order, the three
  that remain would need a fourth after any restart.
- **Failure domains of sizes n, 1 and 1 keep three voters.** Five would put a majority into the large domain, whose loss the
  cluster survives with three.
- **A cluster can shrink while two sequencers are joining.** The first version left them waiting to become voters forever. One
  of the 100 fixed simulator seeds found it.

## Evidence from the supervisor

With three or four machines, only evidence that the disk is current can end the first state.

| Option | Verdict |
|---|---|
| Trust every restart under a running supervisor | A directory can be replaced while the process runs, or between two processes. The model loses a commit in 7 steps. |
| Compare inodes and change times, as `cluster stop` does | After a crash they can be read only afterward, so an earlier replacement is missed. |
| Keep a second file on disk | A copy of the machine includes it, and it costs a second sync. |
| Keep the synced vote and last entry in the supervisor's memory | Chosen. The next process tests exactly what Raft needs: that it has forgotten no promise. |

The memory is an anonymous file that the process inherits. The cost is one `pwrite` of at most 51 bytes to memory per sync,
and the supervisor is never woken. The mark must describe what is synced: a busy process nearly always has unsynced entries
when it is killed, so a mark of its state in memory would rarely match.

The model has a counterexample without each of three guards: the comparison of the vote (7 steps), that of the last entry
(7), and that a recovering process leaves no mark (8). Without the last, a second restart would confirm an old disk.

## A copy from before a rebuild

| Option | Verdict |
|---|---|
| Let any sequencer resume its node's current id | An empty disk together with an old one then forms a quorum (8 steps in the model). Today that combination waits and loses nothing. |
| Let the other two form a quorum once they have heard the former id | By reasoning, not built: a delayed message from before the rebuild would prove a rollback that never happened. |
| The copy adopts the current id if a later committed membership has replaced its own | Chosen. It is then an old disk of that voter, the case that the model already covers. |

Generations are random, so the membership's log index decides which of two ids is the former. Only an id that was a voter's
counts. A learner that is missing from a later membership may have started on an empty disk.

Four of the first 1,200 simulator seeds then crashed the adopting node. On hearing a new process, the leader forgot only the
acknowledgements of the id that the process stated, so it sent the adopted id a commit index beyond its log. It now forgets those
of every id of that node.

Two copies remain indistinguishable from a lost log: one taken during an earlier rebuild, and one from before the sequencer
moved to its machine. With three voters and a restart of all, those still wait, and the guarantees now say so.

## Evidence

`cargo run --release -p folkring-model --example old_disk -- BOUNDS` now includes supervised restarts and lost disks, and finds
no violation:

| Voters | Max term | Entries | Restarts | Delayed calls | Disk copies | States |
|---|---|---|---|---|---|---|
| 3 | 2 | 2 | 3 | 0 | 0 | 642,736 |
| 3 | 2 | 2 | 2 | 1 | 0 | 3,293,411 |
| 3 | 3 | 2 | 2 | 0 | 1 | 8,533,235 |
| 5 | 2 | 2 | 1 | 0 | 0 | 910,780 |

The model has no Raft ids, so it does not check how a copy recognizes its successor. The scenarios in `restarts.rs` do. The
simulator keeps a mark across a kill and drops it at a power loss, and now also replaces disks under a running supervisor.

One of 3,000 further seeds showed that `accept-surviving-disks` had no effect at the end of a rebuild. The rebuilt sequencer asked
its former id for a vote, received the request itself, and then deferred to that "peer". A sequencer now drops its own messages.
