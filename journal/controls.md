# The halt and suspensions

## Problem

An operator could stop trade only by stopping the cluster, which also stops cancels and reads, and could exclude a member only by revoking a token that its back end shares with all
other members. Both controls must be exact: after the acknowledgement nothing that they forbid commits, also if it was in flight. They may cost a cleared loop nothing, and
the leader of the [wide path](wide-path-design.md) sees no member or subject.

## Where the state lives

| Option | For | Against |
|---|---|---|
| A check in each gateway | Refuses earliest | A write in flight, or at a gateway that is cut off, commits after the acknowledgement |
| A record per member on its shard | No limit on their number | One more lookup for each leg, a new table in caches, checkpoints, slot moves and backups, and a key at the leader. The halt needs something else anyway. |
| A check at the leader | Trivially exact | The leader would have to read members and subjects, and is the one role that does not scale |
| **The cluster map, decided by the proxy** | Replicated, stored and distributed already. The leader compares one integer per batch. | Every map entry repeats the list |

Each change raises the map's *admission version*, and the leader returns a batch that was decided under an older map. Revocations did the same with the *committed* map. That is too late for a halt:
a batch that arrives between the proposal and the commit would follow the halt in the log, and commit after its acknowledgement. The leader therefore compares with the map that it has *proposed*
(`no_post_follows_the_entry_of_a_halt`).

The limit is 100,000 suspended members and 10,000 subjects with a rate. With both tables full a map has less than 500 KB. An exchange of a million members would reach that by suspending a tenth of them.
A sorted array replaced a tree, because the controller clones the map for each plan.

## Details that were not obvious

- **The id comes first.** A retry of a committed write must return its result during a halt, so the refusal follows the validation. For the same reason the gateway cannot refuse.
- **A refusal needs a round to the leader.** The proxy's map can lack an acknowledged resume, and its cache an acknowledged commit of this id. A refused write therefore costs about as much as a read.
- **The stale filter must stand back.** A rejection is final, and the interface promises `REFUSED` for every new write during a halt.
- **Copies of a command.** Clients and gateways repeat commands, and a delayed resume would lift a later halt. The map keeps the ids of the last 1,024 commands.
- **The acknowledgement has no timeout.** Other commands are acknowledged after `fence_timeout_ms` without the shards. A halt that only the sequencers have could be lost with their logs.
- **A suspension is two steps**, the map and then a cancel, because one transaction cannot hold a large member's offers. Between the steps, proxies refuse loops with a leg of that member.
  The second step was first an ordinary cancel-all, which had [two faults](suspension-cancel.md).
- **Backups.** A map has no revision, and the archived log has only transactions. The archive therefore has one object for each state of the controls, named by the revision at which `backup` read it.
  That alone was late by up to one interval, or by the whole time in which no archiver ran. It became harmful when the cluster began to [complete suspensions](suspension-cancel.md): restored to just after a resume, it would have
  cancelled the member's new offers. From cluster version 2 on, the sequencer therefore adds the controls to the log that it reads for a backup, and `backup` also records each version under its first transaction.
  A revision in the map would have dated only the last change of an interval, and a list in each gateway would not survive its restart. Two traps: equal controls must be recorded again if their version is new,
  because the log can show others in between, and a logged version must not hide a later one that was read a moment early.

## Checks

`folkring check` takes `restriction` events, and finds the revisions in which a control was certainly in force from the timeline that it already has. The simulator's `control` fault sets and lifts one control at a time
through random gateways, under the other faults, and records those events. The black-box check does the same over HTTP.

## Cost

We applied the controls, the quotas, the neighbours of fills, members' events and the [rejection lease](bugs/rejections-for-a-revoked-token.md) alone to `9881629`, and ran
`benchmarks/single_machine.py scale-1` alternately on an idle machine of 32 cores. No control was set and no member's stream was open.

| | CPU s per million requests | p99 of cleared loops, ms | p99 of rejections, ms |
|---|---|---|---|
| Before | 114, 112, 111 | 5.4, 5.0, 4.6 | 3.1, 3.2, 3.1 |
| After | 113, 110, 113 | 4.6, 4.5, 5.1 | 3.0, 2.9, 3.4 |

The difference is below the noise of about 1.5%. On a saturated host, a halt was acknowledged after 24 ms (the median of 20), and the suspension of a member with 100,000 offers after 4.8 s.
