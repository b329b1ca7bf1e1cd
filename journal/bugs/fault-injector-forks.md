# The fault injector stalled the load generator

**Found by** the benchmark tester (a model). Every run of `faults.toml` on 42 local machines was invalid, with a p99 send delay above 2 s.

**Cause.** `bench` restarts machines from the generator's process. The command for a supervisor called `setsid` in `pre_exec`, which makes Rust
use `fork` instead of `posix_spawn`. Each fork copied the generator's page tables and made its pages copy-on-write. The 42 spawns took about 200 ms each, at most 279 ms.
Send delays reached 7.3 s, and 95% of those above 2 ms were in the 10 s intervals that had a restart.

**Fix.** The supervisor and the cleanup guard call `setsid` themselves, before they take a lock or create a directory. The supervisor does so only with the hidden
option `--new-session`, so one that an operator starts stays in its terminal.

**Rejected.** The tester's experiment restarted supervisors with `process_group(0)`. That also avoids the fork, but leaves them in the caller's session.

**Measurements.** The tester ran `faults.toml` once per column, at scale 1 with 42 machines on 32 cores. Times are in ms.

| Figure | Limit | `af16e96`, with logging | The experiment without forks |
|---|---|---|---|
| Send delay, p99 | 2 | 2,327 | 1.67 |
| Cleared loop, p99 | 50 | 23.8 | 14.4 |
| Cleared loop, p99.9 | 150 | 303 | 25.2 |
| Recovery after the restart of all machines | 30,000 | 11,250 | 3,500 |

**Cost.** A Ctrl-C in the milliseconds between a supervisor's start and its `setsid` also ends that supervisor.

**Test:** `starts_each_supervisor_in_its_own_session_without_forking_the_caller`.
