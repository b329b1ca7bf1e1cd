# A newcomer's review of the manual

## Problem

The manual had been compressed until only its authors could follow it, and later changes to the write path, recovery, clocks,
history and layout had each edited it piecemeal. To find the unreadable places, a language model that had seen no source, design
file or other page read `docs/architecture.md` and `docs/operations.md` at commit 6eea604, and noted where it got lost. The list is
one model's judgment. No person has reviewed it.

## Where the reader got lost

### Architecture

| Place | What was unclear |
|---|---|
| Opening | The page never says what the system does. *Loop*, *proposal*, *stale*, *survivor*, *loser* and *fleet* are all undefined. |
| Roles | "Ring check, candidates, the acknowledgement rule", "conflict window" and "slices" are names without meanings. Is a ring a loop? |
| Roles | The *cluster map* and the *controller* act throughout, and neither is introduced. Is the controller a process? |
| Data | Why does a revision in the id tell a missing offer from a late one? What follows from a shard that "counts as touched"? |
| Filter | "A proposal whose named version the feed has shown to be superseded by a write under another id" needed four readings. |
| Certify | `SAME_TERMS` and *leg* are undefined. The step never says when the leader rejects anything. |
| Acknowledge | What are *verdicts* and a *durable revision*? Why wait for shards after Raft has committed? |
| One write | Why is a rejection "whose cause could disappear" committed? |
| Cache | *Tick* is used five sections before its definition. Why does UUIDv7 matter? Why delay misses when they are rare? |
| Machine log | The section never says why the role exists. "The two have no gap", *quarantined* and "counts with its own disk alone" are opaque. |
| Reads | Who sends the "empty candidate batch", to whom, and what for? |
| Layout | *Job* against *role*, *zone* against *failure domain*, and *active proxy* are undefined. |
| Tree | *Storage group* and *voter* are undefined. "Forwards it to the fourth": the fourth what? What is a gateway's "silent path"? |
| Slow machines | "Exceeds 1.5 times that of an alternative by `slow_route_margin_ms` (2)" hides a formula. |
| Batching | What are "recent sources", and how does one deliver a tick? |
| Background work | "The same holds for the pages of a snapshot" and "if none closes" have no clear referent. |
| Overload | *Lease*, *subject* and *class* are undefined. |
| Whole page | There is no example, and nothing says what happens in a crash. |

### Operations

| Place | What was unclear |
|---|---|
| Local cluster | "For that, `cluster stop` waits": what has waiting to do with an emptied directory? |
| Several hosts | It is not said where `cluster init` runs, what a failure domain is, or whether `N` starts at 0. |
| `--initialize` | "There it changes nothing if another sequencer answers, and otherwise makes the disk count as a rolled-back one." Should I run it or not? |
| Tokens | The roles are not listed, and *subject* is undefined. Why does a token record "their latest revocation"? What is "current with the log"? |
| Changing a cluster | *Planned load*, *spare*, *zone*, *storage group* and *controller* are undefined. Does `settings --set` take effect by itself? |
| Upgrading | The first sentence gives a procedure that the second withdraws. Step 1 reads as if taking a backup made the supervisor exit. |
| Rotating keys | It is not said that the steps are arguments of `rotate-keys`. |
| Failures | When is a sequencer "certain of its log"? Why 4 of 5 and not a majority? |
| Wrong clocks | The cluster's time is undefined. "Ids and fills age only by running time, until the new time has lasted for their retention" was not understood. |
| Lost sequencer disks | The section is filed under "Wrong clocks". "A loop that spent an offer version which no disk has" was not understood. |

## What changed

Nearly every entry has one of two causes: a term was used before its definition, or a mechanism was stated without the problem that it solves.

| Option | Judgment |
|---|---|
| Add a glossary page | It fixes only the first cause, and sends the reader away in every sentence. |
| Move the mechanisms to the journal | The pages become short, but limits that operators need would sit among outdated runs. |
| Define each term at its first use, and begin each section with its reason | Chosen. It makes both pages longer. |

The architecture page also gained two examples. The ids, revisions and results of the first come from a run on a new local cluster, in which
the second proposal was sent after the first. The race between the two, and the crash, are derived from the source.

## Statements that had become false

| Page | Statement | Truth |
|---|---|---|
| Architecture | A tick is `batch_interval_us` long, and a stage waits for `gather_timeout_us`. | The leader derives the tick, and the second setting is gone. |
| API | A streamed rejection never waits for a commit. | It can wait for up to a tick, as the monitoring page said. |
| Sequencer | Role counts follow from the cluster's size, and only that of the sequencers can fall. | They follow from the planned load, and surplus proxies and relays are removed. |
| Formats | The only version between nodes is 2. | That is the frame's version. The hello also has a wire version, which is 3. |
| Changelog | Four settings were removed. | Nine were. |

A script compared every link, anchor, option and identifier in the manual with the tracked files. It found none of these five: even the
removed setting still occurs in the source, in the list of names that an old bundle may contain. Only reading found them.

The same model wrote the new text after it had read the source, so no second newcomer has tested it.

## The rewrite for release 0.3.0

The wide path, the controls and some 200 bug fixes had each added their sentences, until the twelve pages on internals and operations had 27,700 words. Every term was now defined, but a reader met the exceptions before the rule.
Architecture reached the wide path after 300 lines, and had no example of it.

This time we took the option that we had rejected above, with one restriction: a limit or a step that an operator needs stays in the manual. Each page begins with its task, and states the few rules from which its cases follow.
The timers, thresholds and rare branches moved to the matching entries of this journal, under the heading "The rules in detail", and to [format-history](format-history.md).

| Page | The rule that replaced a list |
|---|---|
| Architecture | Four rules make the design safe, and the same loop and crash go through both paths. |
| Sequencer | A successor joins, catches up, and only then replaces the old node. |
| Operations | A majority is enough, a returning node catches up first, and a restarted sequencer cannot know that its disk is current. |
| Operations, on clocks | Neither an expiry nor a fill can be undone, so during a jump the cluster does neither. |
| Backup | A restore never gives less than was asked for, and creates a new cluster with the old data. |
| Restarts | Stop a machine only while all others are ready. |

The commands of the operations, backup, history and monitoring pages ran on local clusters and on three loopback hosts, with commit `63c583f4`. A model wrote the text and ran them.
