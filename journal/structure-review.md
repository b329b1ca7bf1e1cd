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
