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
