# The cluster version

## Problem

Every release so far needed all machines to restart together, and none could be rolled back. The handshake required equal wire versions, so a canary could not join. A new binary wrote
the new storage format at once, and the old one then crashed on those files. Two incompatible builds both called themselves 0.2.0, and a command that met the other one reported an outage.

The older side of a mixed cluster cannot be patched afterwards. So this build had to contain everything that it needs beside a successor that does not exist yet.

## One version for everything

The map has one `cluster_version`, and a build states the range that it supports. The newer build behaves like the older one until the version rises.

| Option | Why not |
|---|---|
| A version per connection, negotiated in the handshake | Most bytes are opaque payloads that nodes forward and store, so their writer does not know their last reader. Rules and files need a cluster-wide answer anyway. |
| Tagged encodings for the map, the status and the handover | They let an old build skip a field, but it then drops that field when it leads and writes the next map. They do nothing for rules or hashes. |
| A length before each message, so that an unknown one can be skipped | A dropped message looks like loss, and would hide an ungated change behind retries. Failing the link is as safe, and is logged. |
| Separate versions for the wire, the files and the backups | More combinations, and nobody would finalize them separately. The backup format is now the cluster version plus 4, and the wire and file headers stay at 6 and 5. |
| Raising the version by itself once all machines are new | The rollback would end with the last restart, before anybody has watched the new release under load. |

A node's map can be ahead of its log position, so three places have a version of their own. A replica keeps that of the last map that it has applied, in its checkpoint and in what it gives to a copy. The
leader writes the version into each batch's outcomes, so that a log server builds the same transactions from an old entry as its peers did. A backup archive has that of its newest data.

## Finalizing takes two maps

The first design was one command: if every health report shows the new build, log the new version. A report can be four seconds old, though. A machine that was rolled back in that time would be an old build in a finalized cluster. The
same design has a second gap, because nodes save their map asynchronously: a directory could hold files of the new format before anything in it said so.

So the first map only announces the attempt. Each machine stores a promise in the header of its saved map, which makes the old build refuse the directory, and reports that. The second map raises the version if all have
promised, and otherwise withdraws the attempt after four health timeouts. A rollback thus either succeeds and fails the finalization, or is refused. `cluster restart` asks the installed binary before it stops anything, so a refused rollback costs no machine.

I first wanted the announcement itself to be the promise, with no header. But an old build that is still running saves that map too. After its next restart it would refuse its own directory, and never learn of the withdrawal. Only a build that supports the new version may therefore promise.

The price: a machine that promises and then stops must run the new build once more, even if the attempt was withdrawn. The leader first checks the reports, so that an attempt which is bound to fail takes no promises.

## What else the older side needed

| Case | Behaviour |
|---|---|
| An old binary on an empty or old disk, with an old bundle | No file can tell it. Each hello states the sender's cluster version, and a node that lacks it exits and ends its supervisor. The transport also closes such connections before it flushes the first message of a new version. |
| A setting or a field of the newer release in the bundle | Both used to be fatal, which would have blocked a rollback. They are now ignored, kept on a rewrite, and reported. Token claims stay strict, because a claim can restrict. |
| A newer `backup` | A request states the newest format that its sender reads, and the gateway answers in the cluster's. A follower that sees the version rise reopens the archive and raises it first. |
| A restore | It gets the archive's version rather than the binary's, so either release can run the result. |
| An older command with newer machines | It must not finalize, because it would lock itself out. The leader refuses that. |
| `accept-surviving-disks` during an attempt | The recovery takes the newest map of any machine, with the attempt in it, and the next leader ends the attempt. |
| Release 0.2.0 on the hosts | Its nodes close the connection after the hello. Two such closes and no answer identify it, where a stopped cluster refuses the connection. |

Not done: the hand-written decoders of candidates, keys and transactions still panic on bad bytes. Release builds abort on a panic, and a role's state could not be trusted after an unwind. Making those decoders fallible would touch every hot path, and a replica cannot
skip a committed entry anyway. The handshake keeps unknown formats away from them. Frames, envelopes, [submissions and responses](bugs/undecodable-batches.md), health reports, handovers and the messages between replicas fail softly.

## Making an ungated change fail

`Since<N>` is a field without bytes that only `ClusterVersion::since` creates. A variant that has one cannot be constructed without a check of the version, so the compiler enforces the gate and a test only has to require the field.

| Check | Options | Choice |
|---|---|---|
| Every serde type | `serde-reflection` needs access to each root type and unique names. Many of ours are private, and seven names occur twice. A type that nobody registers would escape. | Parse the sources with `syn`. It finds about 300 definitions, and 23 tuples that are encoded directly. A mere rename also fails, and then needs an edit of the golden file. |
| Hand-written encodings, results and hashes | Unit tests of each encoder would be tied to APIs that speed work changes daily. | A simulated cluster runs 40 fixed requests, one at a time. The test collects every byte string in its messages, through `ciborium`'s value tree. Two seeds must give the same lines. |
| Batches with conflicts | Their contents depend on timing. | Record them once, and check what the certifier and the resolver derive from them. |

Frozen wall clocks did not make the script deterministic at first, because the leader extrapolates its followers' clocks. With half of them 3 s behind and half ahead, the median is its own. The log time also follows a step no faster than the elapsed time.

As a trial, I froze the golden files and kept them aside for half an hour, in which others changed the code for speed. They then reported every format change that I knew of: seven changed types, two new variants, the new encoding of outcomes and a new checkpoint record. The rewritten
decoders of the proxy, the cache and the history changed no line. The trial also flagged the JSON types of the operator's directory, which is now exempt.

Not covered by sample bytes: the framing of write-ahead logs, which the stored clusters cover only for reading, the log objects of a backup, and the rare branches of an encoder that neither the script nor the batches reach.

## Results

The new build is the old one with an example patch (`experiments/second-build` of commit `63c583f4`, removed when version 2 got real changes), which gates a message, a record of the machine log and the compared state hash. `tools.check_rolling_upgrade` ran both as release builds, on a local cluster of three machines with
ten feeds. The 32-core host was shared with compilers and test suites, so the gaps are upper bounds. Each column is one run. A failed attempt is one that the client had to repeat.

| Step | `7a13b732`, scale 0.05, host load 47 | `4d317f8a`, scale 0.15, host load 110 to 215 |
|---|---|---|
| Forward | 3.8 s, no gap, 0 failed attempts | 16.0 s, gap 65 ms, 0 |
| Back | 5.3 s, no gap, 0 | 17.5 s, 29 ms, 414 |
| Forward, one machine | 1.9 s, no gap, 0 | 6.4 s, 35 ms, 8,465 |
| Power loss of all machines, mixed | gap 902 ms, 1,950 | 1,104 ms, 12,617 |
| Forward, the other two | 3.6 s, no gap, 1 | 13.1 s, 102 ms, 2,691 |
| Finalize | 0.3 s, no gap, 0 | 1.0 s, 28 ms, 0 |
| Restart at version 2 | 7.0 s, no gap, 897 | 18.5 s, 128 ms, 10 |
| Failed requests, violations | 0, 0 | 0, 0 |
| Shortest gap that the run can detect | About 70 ms | 24 ms |

The second run misses the limit of 100 ms twice. I did not separate the host's stalls from the restarts, so that limit is not yet shown, and neither is scale 1. Two more runs, at scale 0.2, ended without a result because their restarts outlasted the load.
A run of `4d317f8a` on five machines with two stripes and two cache partitions, at scale 0.03, had no violation and no failed request. Outside the power loss it had no failed attempt, and no gap above the 112 ms that it can detect.
In all three complete runs, one `backup --follow` ran throughout. The old build restored its archive in the mixed state, and the new one after the finalization.

The simulator's upgrade scenarios also pass with the patch, where the two versions really differ. I removed these guards in turn, and a test failed each time:

| Removed | Failure |
|---|---|
| Waiting for the promises | An old build runs in a finalized cluster. |
| The check for absent machines | The command is accepted while a spare is down. |
| The version in the checkpoint, or in a copy | A replica has version 1 after the finalization. |
| The gates of the patch's hash and record | The schema and both scripts differ for version 1. |

The version in the outcomes first took a byte of its own. That changed no logic, but message sizes affect simulated time, and at different commits it failed four scenarios of the wide path. One had found a real bug, a delayed carrier that was never left. Two overload scenarios
at a round trip of 60 ms still fall below their rates with that byte. So version 1 takes no byte.

### Scale 1 with the example patch

This is `3a878c85` against the patched build, on three local machines.

| Step | Duration | Longest gap | Failures | Violations |
|---|---|---|---|---|
| Forward | 89 s | 29 ms | 0 failed attempts | 0 |
| Back | 94 s | 33 ms | 0 failed attempts | 0 |
| Power loss in the mixed state | | 1.9 s | 1.2% of the requests | 0 |

The run with the finalization did not end in time, and two earlier attempts outlasted their load. The tool then gave the load a fixed time for each step, and a roll took 47 to 94 s. Now the benchmark runs until the tool creates its `--stop-file`.

## Version 2

Release 0.3.0 is the real second build. These are its gated changes:

| Change | Format | Gain |
|---|---|---|
| [The cancels of a suspension](suspension-cancel.md) | A task, a response and a message from replicas to proxies | A suspension completes without its command. |
| Controls in the log that a backup reads | A request for the log. It also decides the revisions that name an archive's `controls/` objects. | A restore to a time has the controls of that time. |
| [A lease for `cluster restart`](rolling-restarts.md#two-commands-at-once) | Two envelopes between the command and the sequencers | Commands on different computers exclude each other. |
| Outcomes state version 2 with a variant that has no field | The sequencers' log, and the verdicts | Two bytes less per body and per batch of verdicts than the general form |

The general form failed two scenarios, as expected: `aggressive_retries_do_not_multiply_the_work_of_a_distant_cluster` on the wide layout fell to 300 commits/s, and `backlog_of_a_long_gap_causes_no_refusal` refused 48 writes. The new variant restores the old sizes, and both pass unchanged.
That removes the trigger and not the weakness, because two bytes should decide nothing. In the first scenario a write takes 350 to 420 ms without any queue, and the credits take every latency above 300 ms for a queue.
`known_issue_credits_limit_the_ordinary_load_at_a_round_trip_of_150_ms` shows that limit.

### Rehearsals

These are single runs of `63c583f4` against `5f2938d3` at scale 0.1, with 20 fleets and ten feeds. Compilers and tests kept the host's load at 57 to 117. A run detects gaps from 34 ms on, and a dash means none.

| Step | Inline, three machines | Five machines, two stripes, two cache partitions |
|---|---|---|
| Forward | 9.1 s, - | 12.8 s, gap 153 ms |
| Back | 9.1 s, - | 12.4 s, 39 ms |
| Forward, the first machines | 3.2 s, 39 ms | 5.1 s, - |
| Power loss of all machines, mixed | 609 ms, 1,131 failed attempts | 631 ms, 1,642 |
| Forward, the others | 6.1 s, 34 ms | 7.8 s, 167 ms |
| Finalize | 0.3 s, - | 0.6 s, 50 ms |
| Restart at version 2 | 7.3 s, 68 ms | 12.5 s, - |
| Failed attempts in the other steps; failed requests; violations | 0; 0; 0 | 0; 0; 0 |

I looked for the cause of the wide gaps with 15 restarts of single machines. Two gaps exceeded 100 ms. By the logs, one ended before any node had exited, and the other began 0.36 s after all were listening again. The handover between them caused none. That points to the host.

With the workload's 300 fleets, three runs at scales 0.02 and 0.05 had up to 24,722 failed attempts in a step, and the one with a debug build had failed requests. I suspected the restarts. But the timeouts also came during the finalization, the sampled time was in the client's
stages, and they vanished with 20 fleets. At that scale the generator has one thread for all its clients, which the busy host starved.

### The proof

These are the only two runs of `tools.check_rolling_upgrade` at scale 1 with the two real builds: `63c583f4` and `bf709ded`, both `--release`. The 32-core host was otherwise nearly idle. The load had 300 feeds and the new build's client, and
one `backup --follow` of the new build ran throughout. Cells have the duration and the longest gap. A run detects gaps from 4 to 7 ms on.

| Step | Inline, three machines | Five machines, two stripes, two cache partitions |
|---|---|---|
| Forward | 88.5 s, 30 ms | 47.5 s, 15 ms |
| Back | 94.0 s, 58 ms | 51.0 s, 37 ms |
| Forward, the first machines | 26.7 s, 9 ms | 27.4 s, 10 ms |
| Power loss of all machines, mixed | 2.0 s, 1,469 ms | 17.0 s, 2,567 ms |
| Forward, the others | 34.9 s, 12 ms | 20.1 s, 12 ms |
| Finalize | 0.6 s, 10 ms | 0.9 s, 15 ms |
| Restart at version 2 | 57.3 s, 9 ms | 49.7 s, 10 ms |
| Failed attempts outside the power loss | 0 | 0 |
| Failed attempts after it; of those, `OVERLOADED` | 178,072; 70,524 | 1,000,983; 630,300 |
| Failed requests in the run of the power loss | 0.4% | 6.3% |
| p99 of cleared loops in the first three steps; in the last three | 11.8; 8.0 ms | 17.0; 22.4 ms |
| Recorded requests, the book's posts included; violations or unverified ones | 35.6 million; 0 | 27.8 million; 0 |

- A request fails after five attempts of at most 1 s. I did not diagnose why the wide cluster refused so many more after its power loss; its caches start empty.
- The old build restored the archive in the mixed state, and the new one after the finalization. The old one then refused the cluster and the archive.
- The long waits of an inline roll were for the proxy's cache, whose copying yields to the load.
- The wide gaps of the rehearsals did not recur on the quiet host. No upgrade between the two builds ran on real machines.

## The rules in detail

This is the behaviour at commit `63c583f4`.

A binary of the wrong release meets these checks:

| Situation | What happens | Action |
|---|---|---|
| The binary is older than the version of the data directory or the bundle | `folkring machine` exits, and changes no file. `cluster restart` finds that out first, and restarts no machine. | Install the cluster's release. |
| It is too old, but the disk is empty or an old copy, and the bundle is outdated | The other machines refuse it, and `folkring machine` exits at the first contact. It has taken no part in the cluster. | The same |
| The binary is more than one version ahead | `folkring machine` exits, and changes no file. | Upgrade to each release in between, and finalize each. |
| A command is too old or too new for the cluster | It says so, and names the cluster's version. | Use the cluster's release. Client commands of any release work with `--endpoint` and `--token-file`. |

`GET /v1/cluster` has `cluster_version`, `finalizing_cluster_version`, and each machine's `version` and `max_cluster_version`.
