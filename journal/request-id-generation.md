# Generating request ids in the clients

**Problem 1: forks.** A Python parent constructed one operation and forked four workers, and each worker recorded 100 equal
owner fills. All 400 returned `COMMITTED`, but `filled_quantity` was 148 to 262. The `fast-rng` feature of `uuid` uses the
thread-local generator of `rand`, which is not reseeded after a fork. Two workers in the same millisecond produced the same
id, and the cluster correctly treated the second write as a retry.

| Option | Judgement |
|---|---|
| Remove the `fast-rng` feature | Cargo unifies features, so any other dependency of a user's program could enable it again. `Uuid::now_v7` also keeps a counter under a mutex that a child inherits. |
| Reseed in `os.register_at_fork` | Covers neither a Rust program nor a fork from a C extension. |
| Compare the process id for each id | Costs a system call, as random bytes do, and keeps the state. |
| **Ask the operating system for each id's 74 bits** | No state. Ids within one millisecond are no longer ordered, which nothing needs. |

The other per-process state was read in turn. The Tokio runtime, the callback thread, the connections and the generators for
jitter and gateway order are first used by `connect`, and a child of a connected parent already got an error from every call. One
hole remained: queries of a `Book` do not use the runtime, so a child silently read a book that never changed again, or waited for a
lock that a vanished thread held. They now raise the same error, and the child leaks these objects instead of dropping them.
A Rust `Client` belongs to its caller's runtime, which does not survive a fork either.

**Problem 2: slow clocks.** A client whose clock was more than `id_retention_ms` slow got `ID_EXPIRED` even for a cancel.

`ListGateways`, which every client calls when it connects and periodically afterwards, now returns the time. It is the log time and not the
gateway's wall clock, which is one machine's opinion. The estimate is global to the process, because a Python operation gets its id in
its constructor, without a client. An operation that is constructed before the first `connect` therefore still has the local time. Replacing its id
later would turn the retry of a saved id into a second write.

An offset from the local wall clock fails when that clock is set back, and an offset from the monotonic clock fails after a suspension.
Both errors make ids too old, and an id that is too new still works, so the client uses the later of the two estimates.
