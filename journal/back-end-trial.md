# A back end from the manual alone

## Problem

Keys, `import --sync`, the controls and members' events had been tested by their authors and by checkers. It was unknown whether a newcomer could use them. A language model that had
read only the README, `docs/` and `--help` therefore wrote a marketplace's back end, on Python's `http.client`, the Python package and the command line. It read the source only after a failure,
to find its cause. The judgments of the manual are that model's.

The cluster was the default local one. The timings of requests and six failovers ran at `b08eca48`, and the suspensions and two failovers at `850fd0ce` with the two small fixes below. The imports, the bad input and the rates
under `Retry-After` ran at `63c583f4`.

## What held

| Trial | Result |
|---|---|
| Six HTTP and six Python writers put the same keys, while the leader was killed or paused for 2 s, a gateway or all nodes of a machine were killed, or `cluster restart` ran | In 8 runs with 41,704 puts, each key had one `CREATED` and one offer. Each `UNCHANGED`, each `UPDATED` and each final lookup agreed with the order of revisions. The slowest put took 0.27 s. |
| That member's events over HTTP, Python and the command line, in the same runs | Each stream had exactly the acknowledged changes, once and in order. |
| `--sync` with a removed, a restocked and an owner-cancelled row | Cancelled; reopened; stayed closed despite its new price |
| The references `4.0` and `004` for `4`, open or closed | An error in every mode, and no write. `4.0` in a numeric column is accepted. |
| `export --fills` and the neighbours, for loops of 3 and 4 legs | Right |
| The halt and both quotas | Prompt refusals. A sequential HTTP client that obeyed `Retry-After` got 19.1 of 20 and 96 of 100 writes/s. A halt, a suspension and a rate survived a stop and a start. |
| A suspension during puts through three gateways | No open offer and no commit after the acknowledgement. A resume during the cancel spared the next offer. |
| A suspension of 100,000 offers, whose command, gateways and proxies were killed | The cluster had completed it after 6 s. |
| About 100 unusual keys, bodies, parameters and files | Each was stored exactly or got an error. All but the Python errors below named the cause. |

## What failed

**One member could block a catalogue's import.** An import ended at its first refusal. That is right for a halt, but a suspension or a quota of open offers refuses one member, and lasts. With one of
10,000 members suspended, three syncs in a row wrote nothing, so the other members' removed rows stayed tradable. The search for an earlier release's post is itself a write, so even the dry run failed.

| Option | Assessment |
|---|---|
| Tell the user to delete the member's rows | A nightly job would need the list of suspensions, which a trader's token cannot read. |
| Read the controls first | The same role problem, and a race |
| Continue after every refusal | A halt would send the whole file for nothing, and a paused subject is limited to 100 attempts per second. |
| **Continue after a refusal of one member, list those rows, and exit with status 1** | Chosen. The same sync now completes the other 89,991 offers in 3.7 s. |

A row whose search was refused is not put at all, because after a resume it could double an offer of an earlier release. `QUOTA_EXCEEDED` has no field that tells the quota of open offers from a pause, so the
import looks for `open_offers_per_member` in the message, and a test covers both.

Two small faults were also fixed. `offer fills` showed the reference but not the key, so the fill of a put had no name. Python answered a quantity of `4.0` or `-1` with "data did not match any variant of untagged enum Content".

## Where the manual failed

| Page | Gap, now filled |
|---|---|
| Members | No page had the body of an HTTP put, the shape of a lookup, or a cancel by key. They had to come from the OpenAPI file. |
| Members | Both 429 and 503 can mean "retry" or "this will last". A client that obeys every `Retry-After` waits forever at the quota of open offers. |
| Members | It did not say which events have the key, that fills must be read again after a 410, that a fill's `version` precedes its `revision`, or that there is no CORS. |
| Concepts | *Withdrawn* was used before its definition. "An offer that has traded" stays open if it is only partly filled. A past `expires_at` is accepted. |
| Python | `follow_member_events`, the result of `get_offer_by_key` and the controls were missing. |
| Command line | It did not say that a sync of an outdated file offers traded units again, why two members cannot share an `offer_ref`, or that a resembling reference fails the import. |
| Architecture | Puts and controls were absent. The `relay` in every local status was explained only under large clusters. |

## Timings

The machine's 32 cores had a load average of 105 to 160 from other work, so these figures only compare features with each other. Single requests are medians of 10 to 200, and the others are single runs.

| Operation | HTTP | Python | Command |
|---|---|---|---|
| One put | 8.7 ms | 7.8 ms | 52 ms |
| Many puts | 10,000 in 10 s, from 16 Python threads | 100,000 in 6.6 s; as posts 5.6 s | |
| 1,000 concurrent puts of one key | | 84 ms | |
| Lookup by key, among 420 offers; 100,000 | **33; 29 ms** | **36; 31 ms** | 83; 93 ms |
| Halt and resume | 68 ms | 81 ms | 188 ms |
| 100 puts under a quota of 20/s | 5.6 s | 4.8 s | 5.1 s |
| Suspension of about 3 offers; 100,000 | 31 ms; 5.7 s | 94 ms; 4.8 s | 110 ms; 4.7 s |
| Reading that suspension's events | 18 ms; 0.9 s | | |

| File | Import | Unchanged sync | Sync with a tenth removed and a tenth edited |
|---|---|---|---|
| 100 offers | 0.14 s | 0.13 s | 0.16 s |
| 300,000 of up to 30,000 members, skewed | 6.8 s | 2.4 s | 2.8 s |
| 300,000 of one member | 5.4 s | 5.1 s | 7.5 s |

**The worst gap is the lookup by key:** 31 ms beside 8 ms for a read by id, and a put's dry run is similar. Both first get a read revision, and then validate. No tick brings that second step, so `TickBarrier::is_complete`
holds it until the next tick, or for 2.5 ticks if no other request comes. The saturated machine had a tick of 10.5 ms, which fits the difference. At the shortest tick it would be 0.5 ms, which was not measured. The pacing was left unchanged.

## What remains

- After a suspension, each key needs a put with `reopen`. The import has no such mode, so a member that exists only in CSV files needs new references or a script.
- `4.0` is taken for a new offer if its `give_good` also differs from that of `4`.
- In one of two runs, directly after its quota had been lowered from 2,000 to 20, an HTTP client got 8.5 writes/s over 12 s. The cause was not examined.

## Installation

From a new clone of `b08eca48`, `cargo run --release -p folkring -- demo` passed its own check with 641 loops. `cargo install --locked` and the Python wheel in a new virtual environment, both built in that clone at `850fd0ce` with the two
small fixes, each cleared the README's loop.
