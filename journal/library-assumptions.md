# Assumptions about libraries and the kernel

The simulator replaces sockets, TLS, gRPC, object storage and the disk, so it cannot find a wrong assumption about any
of them. Each use was therefore read beside the source of the locked version, by a model that had not written the code.
"Holds" below means read, not tested, unless a test is named.

## object_store 0.14.3

Most mismatches were here, in the only integration that had no automated test. It now runs against a scripted
loopback server and against MinIO (`crates/folkring-backup/src/store`); Amazon S3 itself is still untested.

| Assumption | The source | Change |
|---|---|---|
| The timeout detects a dead server | Its 30 s include the transfer. Four concurrent parts of up to 16 MiB need up to 18 Mbit/s, or every attempt fails. | Large transfers get 15 minutes |
| Every temporary failure is `Error::Generic` | Status 409, with which S3 asks for a retry, becomes `AlreadyExists`. It ended `backup --follow`. | Retried |
| Every `Error::Generic` is temporary | An expired session token has status 400. The keys come from the environment, so the command would retry forever while the log expired. | It exits, and a service manager restarts it |
| `with_fsync` makes a local archive durable | Only for the directories that the library creates, not for the root that we created | The root's parents are synced |
| Listings are complete; 503 is retried | Holds (tested) | |

One long timeout for all requests was rejected: a hung connection would then stall the log for longer than the cluster
retains it. So there are two clients, chosen by the object's size. A hung upload of more than 1 MiB of log can still
force a new snapshot, which leaves a range of revisions that cannot be restored.

The commands were then run against MinIO 2025-01-20 from conda-forge, on loopback:

| Case | Result |
|---|---|
| A slot of 74 MB, in five snapshot parts of up to 17 MB; a log object of 34 MB | Both restore to the cluster's state hash. No multipart upload is needed: S3 accepts 5 GB per request. |
| A prefix with spaces, `%20`, `+`, `#` and non-ASCII text; a listing of 1,001 objects | Correct |
| The server is killed for 8 s during `--follow` | It resumes without a gap |
| Restore from a missing bucket | **"Contains no backup"**, because a missing bucket and a missing object both have status 404. It now shows `NoSuchBucket`. |
| An `http://` endpoint without `AWS_ALLOW_HTTP`; an endpoint without a scheme | **"builder error"; "Invalid URI"**. Both now name the variable. |

TLS to an object store was not tested.

## raft-rs 0.7.0

We drive `Raft` directly, so its internal assertions are our contract. No mismatch was found.

| The library | Why it holds |
|---|---|
| `become_leader` asserts that the whole log is persisted | Vote requests wait for the sync, and the call that releases them also reports the entries as persisted |
| `maybe_commit_by_vote` and `hup` abort on `LogTemporarilyUnavailable` | They read only entries after the commit index, and the cache evicts only applied ones |
| `handle_heartbeat` aborts if the commit index exceeds the log | A heartbeat for an earlier incarnation has its commit index cleared |
| `on_persist_entries` unwraps the leader's own progress | A leader that is no longer a voter steps down when the membership is installed |
| Election timeouts are unseeded | `tick` is never called |

## tonic 0.14.11, hyper 1.13.1, h2 0.4.21 and rustls 0.23.49

I expected a truncated snapshot to look complete, because the client trusts the end of the stream. It does not: this
tonic reports a missing `grpc-status`, and an end inside a message, as errors.

| Finding | Change |
|---|---|
| A compressed request got `INVALID_ARGUMENT` | `UNIMPLEMENTED` with `grpc-accept-encoding`, as the gRPC specification requires |
| The connection window is four stream windows, so four write streams that the gateway had stopped reading blocked every call of their connection, cancels included | A stream reads ahead, and the client gives it a connection of its own |
| `Endpoint::tls_config` builds a TLS configuration at once, and a client did so for every advertised gateway | A stub is created on first use |

The TLS configurations were read against rustls's interface only. Links flush after writing, as its buffering requires.

## Files and processes

| Call | Finding |
|---|---|
| Short reads and writes, `EINTR` | Holds: storage uses only `read_exact_at` and `write_all_at` |
| A failed write or `fdatasync`, `ENOSPC` included | Holds: the writer refuses later calls, and recovery rewrites the last group before it syncs |
| `rename` | `folkring export` did not sync the directory, and left its temporary file after Ctrl-C. Both are fixed. |
| `mkdir` | A process that is killed between it and the parent's sync does not repeat the sync. A power loss could then remove a new node's directory, which is the empty-disk case. Not changed. |
| `O_DIRECT` | Holds: memory, offsets and lengths are aligned, `fdatasync` follows, and `EINVAL` from `open` selects the page cache |
| `TCP_CONGESTION` | An administrator can restrict even Reno, and the error failed every node link. It is ignored now. |
| SIGINT ends a process | Not under a shell's background job, which passes it on as ignored. The rival designs' test then waited forever for its replicas; they now install a handler. Found by running, not reading. |
| `PR_SET_PDEATHSIG` follows the parent *thread* | Holds: the supervisor starts nodes from its main thread |
| Closing any descriptor of a file releases its `fcntl` lock | Holds: the supervisor opens its lock file once |

## The certificates' curve

We assumed that rcgen's `KeyPair::generate` gives a P-256 key. The locked version gives P-384, for which ring has only generic code. The
review above missed that, and a rehearsal with TLS on a loaded host found it. One generator thread ran 332 clients with a third of a core. At scale 0.02,
the median second's p99 was 25 s, while the servers used less than one core. As the clients connected, 80% of that thread's samples were P-384
arithmetic. Timeouts then opened new connections, which kept the thread saturated. Our first guesses were a pinned core and the system's root certificates.

With P-256 keys, the same setup had a p99 of 44 ms. An existing cluster keeps its keys until they are rotated.

The key exchange still used P-384, which [a later check](check-of-upgrades-and-deployment.md) found through the same symptom. The locked rustls lists that group first, and its server
selects it whenever both sides have it. Sorting X25519 first therefore changed nothing. Now links and gateways lack P-384, and the `folkring` binary sends its first key share for X25519.

Six hosts served scale 0.02 with TLS to one generator, whose clients opened over 2,000 connections. Three alternating runs of each build lasted 8 s on a shared machine:

| Key exchange | CPU seconds of the generator's link thread | Cleared p99 (ms) | Attempts that timed out |
|---|---|---|---|
| P-384 | 6.5, 6.9, 7.0 | 4,145, 1,024, 737 | 14,794, 189, 2 |
| X25519 | 3.8, 3.8, 4.3 | 114, 105, 31 | 0, 0, 0 |

Three shorter pairs on a quieter machine had a p99 of 6, 1,130 and 58 ms before, and 9, 28 and 25 ms after. The gain of links and of gateways was not measured.
The Python client and other programs with the Rust client still sent a P-384 key share first, which cost each connection one more round trip. tonic reads only the process's default provider, and a library that set
it would override its program's choice, or make the program's own `install_default` fail. The client therefore does the handshake itself, in the connector that already opened its sockets.

## Advisories

`cargo audit` with the RustSec database of 2027-01-01 reported two unmaintained crates that `deny.toml` lacked.
`humantime` is replaced by `jiff`, which was already a dependency. `chrono` comes with object_store and is recorded.

`cargo deny check advisories` with that database (commit `4aa6f0f` of 2027-01-01, 1,709 advisories), run on 2027-01-08
on all three lock files and with unsound indirect dependencies included, reports exactly the three in `deny.toml`. CI
does not run it, because it needs the network and its result changes without a commit.
