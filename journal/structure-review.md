# Structure review

The code had grown to 88,000 lines, written in parallel and never reread as a whole. The question was whether rules or
plumbing had been written twice.

**A line-based duplicate search found almost nothing.** Of 58 pairs of six or more similar lines, all but one were
field lists, signatures, constants or conversions between distinct types; the other was in a test. The real duplicates
were shorter than six lines, and only reading found them:

| Logic | Copies | Now |
|---|---|---|
| Creating a private directory durably | 3, of which one omitted the sync | `RealFileSystem::open` |
| Waiting for SIGINT or SIGTERM | 3, of which one omitted SIGTERM | `run_until_signal` |
| Printing a line to a pipe that may be closed | 2 | `print_line` |
| The syntax of a token id | 2 | The gateway |

**One proposal's path** is `listener`, `grpc`, `writes`, `core_link`, the gateway's filter and admission, the proxy's
`decision`, the certifier and the proxy's `responder`. The acknowledgement rule is only in `Responder::respond`. The
proxy calls the book's `apply_operation` and `check_ring` rather than repeating them.

**Hand-written code that stays.** The gRPC framing avoids one copy of each feed frame per subscriber. The CSV reader
chooses its line terminator itself, because the library's automatic mode gives no usable row number for an error.

**Using the commands as a newcomer**, about 110 commands and requests, most with bad input, found no crash and these
surprises, now fixed:

- `receipts --after-revision` accepted a position beyond the commit revision, as from another cluster. `watch` and
  `offer get` retried one for 30 s.
- `export /dev/stdout` appended its summary to the CSV, and `export -` created a file named `-`.
- `accept-surviving-disks` reported success on a healthy cluster.
- A dry run required the id that it does not use.
- Usage errors printed nothing on standard output under `--json`.

Reading the settings showed that most accepted 0, even `id_retention_ms`, whose neighbour `fill_retention_ms` uses 0
for "forever". Only those with a meaning for 0 accept it now.

**A second pass** read most of the next 12,000 added lines' server, protocol and client code. The duplicate search again
reported only lists of constants. Reading found two copies each of the decoder of a want, the table of statuses, the
variant indexes of a transaction, the choice of one slot per shard and the choice of congestion control; each has one
now. It also found a gap between two changes: a gateway that may lack a token revocation refuses reads, but the new
page cache gave snapshots at a named revision a path around that check.

## The load generator, checker, solver and models

These four crates, 17,000 lines, were then read whole, and after them the shard, the sequencer's log and the gateway's
front end without their test files. No function exceeded 70 lines and no test lacked an assertion. What hindered
reading was files with two jobs, tuples such as `(Edge, Edge)` in place of structs, and vague names: `Evidence`,
`Greeting`, `Entry`, and two unrelated `Partition`s. Those were split and renamed.

Two deterministic programs show that this changed no behaviour. `folkring bench --reference --scale 0.01 --json` prints
the same bytes before and after for `folkring.toml`, `overload.toml` and `hot-herd.toml`. The solver's feed benchmark,
with one search per round, finds the same 18,681 loops.

**Most defects were between two parts that were each correct:**

| Defect | Cause |
|---|---|
| An HTTP edit whose want omitted `good` made the offer accept good 0 | The check for omitted ids covered the wants of posts only |
| A failed write of the benchmark's history could go unreported | The file's thread reports an error once, at the next flush. The checker's writer kept the errors of writes, but discarded that of a dropped clone's flush. |
| A backup into an existing directory was readable by every user | Only a new root directory got mode 0700, and the storage library creates files by the umask |
| The alert for refused writes could stay silent under overload | Refusals before decoding later got a counter of their own. With half of all writes refused that way, `promtool test rules` showed no alert. |
| Generators with different `--same-terms`, `--max-replica-offers` or `--measure-at-unix-s` were merged into one report | The handshake compared only some of the options |

**Left as it is:**

- The checker and the serial reference each implement the clearing rules again. That independence is their purpose.
- The generator's Bloom filter, timer queue and sharded map are hand-written for their cache behaviour and the
  absence of pauses; their headers say how.

## Interrupted snapshots

The review left two gaps in the generator, and their tests showed a third:

- Generators stopped their feeds at different revisions, so the last chunk was not compared (`history-checker.md`).
- If the first snapshot failed halfway, the workers kept its offers, including those that closed before the retry. A
  restart is now an event that every consumer must match.
- The checker reported that attempt's pages as unverified, because they precede the feed, and so failed a correct run.

We read the other consumers for the same fault and found none. The client, and through it export, the solver and
Python, starts each attempt from a new state. A backup reads pages at one revision and writes its manifest last. A stream that
ends without a status is an error in tonic 0.14.11. After a new snapshot the solver forgets which offers its pending proposals
reserve, which can only cost it rejections.

The generator's tests of efficiency, retries and recovery ran in real time, and failed when the process stalled for a second. They now
run in virtual time, with exact values.

## After the new write path

The narrow write path was meant to leave the code simpler. **It has fewer settings and clearer layers, but it is not smaller.**

| Count | `40315b4` | `0bd1ca3` |
|---|---|---|
| Rust lines in `crates/`, with tests | 77,969 | 107,947 |
| Source lines | 61,413 | 83,585 |
| Of those, in the protocol crate | 18,254 | 29,885 |
| Of those, on the write path | 12,114 | 18,198 |
| Of the protocol crate's, in the shard | 4,131 | 8,260 |
| Source lines of the server | 9,343 in one crate | 12,492 in four |
| Source lines of the longest file | 428 | 459 |
| Settings | 59 | 53: nine removed and three added |
| Settings with a separate default for local or for other clusters | 16 | 6 |
| Settings whose default depends on the number of machines | 9 | 0 |
| `Duration` constants in protocol, server and client | 79 | 119 |
| Assertions in the protocol crate | 10 | 47 |
| Jobs of the relay | 5 | 4 |

Source lines are the lines under `src/`, with comments and blank lines, and without test files and test modules. The write path is the modules
`gateway`, `flow`, `proxy`, `sequencer`, `machine_log`, `stream`, `relay`, `pacing`, `route`, `delay`, `batch`, `certification`, `validation` and `task`.
They also hold the gateway's reads and the recovery of a lost log, so not all of their growth is due to latency.

The relay no longer merges requests. It still passes on the log, and merges durable reports, validation replies and health reports.

### Mechanisms

We had expected the narrow path to make many of these unnecessary. That was mostly a wrong guess. What counts as one mechanism is a judgement,
so the table names each. We did not measure the removal of those that stayed.

| Purpose | Stayed | Removed | Added | Count |
|---|---|---|---|---|
| Fewer packets | Ticks with barriers; merged reports; merged validation replies; held verdicts; forwarded appends; paced results; the feed's frame interval | Merged requests in relays; paced sockets; a tick that grows with the transaction rate | The derived tick; paced clients; short reports; delayed delivery to replicas; the commit index in the next append; collected cache misses | 10, now 13 |
| Slow nodes | Hedged validation; avoided replicas; probes of proxies; probes of log sources; handover by a slow leader; handover for a slow disk; moves by the controller; clients' trials; moves of feeds | None, but four of them now share one rule | Spares that take a job; a slow follower ends its chain; barriers skip a late source | 9, now 12 |
| Overload | The admission queue; the intake; the leader's refusal; fenced shards | The gateway's window; the proxy's refusal; the front end's overload state | Credits; joined retries; a shorter queue timeout while most writes are refused | 7, now 7 |

The simulator now runs the intake and the pacing of results. It still does not run the clients' selection of a gateway.

### Splitting the server

| Crate | Source lines | Imports |
|---|---|---|
| `folkring-host` | 3,456 | |
| `folkring-gateway` | 6,257 | host |
| `folkring-node` | 1,349 | host, gateway |
| `folkring-deployment` | 1,430 | host |

We had planned three crates and at most a small shared one. The shared crate became the second largest. A gateway without a leader asks the nodes for
their status, exactly as the command line does, so the transport and the diagnosis must lie below both. These imports pointed upward:

| Import | Remedy |
|---|---|
| The links' `Envelope` named the gateways' statistics | A type parameter, which the node crate fills in. Moving the statistics down would have taken a part of the API with them, and opaque bytes would have added an encoding step. |
| A node read the `Fault` type of local clusters | The type moved down |
| `Operator`, the status and the stop record used the operator's directory | Each was divided, and the part that needs the directory moved up |
| `Operator` called the supervisor to raise the descriptor limit | The function moved down |

The benchmark crate now builds without the gateway and the node, and the lock file of the peers' benchmarks lost eleven third-party packages.
The `target` field of a log line names the new crates.

### Assertions

An assertion that a fault can violate turns that fault into a crash, possibly of every replica. So the 24 that this review added check only what
no lost message, old disk, clock or client can change.

| Invariant | Checked by |
|---|---|
| A change applies to an open offer, raises its version, and neither reduces nor exceeds its fills | The certifier. Before, only the replicas checked it, when the entry was already committed. |
| No verdict and no durable revision exceeds the commit revision | The leader and the proxy |
| An entry replaces no committed one, leaves no gap, and has no earlier term; a vote is not changed within its term | The sequencer's log |
| A proposed map follows the committed one | The leader |
| A slice continues the applied log, and durable progress does not fall | The replica and its log writer |
| A machine log stores no map | The machine log |
| Without leases no credit is held, and an empty queue has no weight | The gateway |

We rejected two that looked true. Two maps with one version need not have the same shards, because old disks can fork the log. And we could not show
that a subscriber's revision never falls across a recovery of the log.

None fired in the simulator's scenarios or in 566 runs with random faults. We did not measure their cost; three run per candidate, and the others per batch or poll.
Seed 7100061 failed for another reason: a rebuild with a `shard_step_count` of 2 read about eight pages per second, started again with another peer, and
outlasted the simulator's wait.

### What reading found

The duplicate search reported 63 pairs, nearly all of them lists of constants or fields. We read the write path's roles, the topology, the node's event loop and the
front end's writes, but not the new history, backup and CSV code.

| Finding | Now |
|---|---|
| The machine log's role had three spellings, and the stream imported the machine log for one of them | `Role::MACHINE_LOG` |
| The proxy kept the first hop of each request, although no relay forwards one any more | It replies to the gateway |
| The test for a busy log, and the reads of the wall clock and of a thread's CPU time, had two copies each | One each |
| The proxy, the subscriber, the cache's table and the shard's maintenance each had two jobs in one file | Two files each |
| Comments and the architecture guide described relayed requests, size-dependent defaults and a removed setting | Corrected |

Every setting is read, and the gateway and the proxy no longer import each other. `Message` and `Node` still name the roles that use them.

`is_local` no longer affects the topology or the tick. It still selects Unix sockets without TLS or keepalives, the pinning of cores, the proxies' share of memory and six defaults.
It also disables the comparison of machines by their kernel's counters, which all local machines share.
