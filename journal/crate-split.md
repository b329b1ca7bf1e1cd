# One crate for each role

## Problem

At `af3ef0f`, `folkring-protocol` held every role in 38,000 lines without its tests. A review counted 34 of its 155 module imports as pointing upward:
`Message` imported types from the sequencer and the shard, the shard imported the gateway's reply limits, and the controller imported a shard's gauge.
Nothing stopped the next such import, and a change to any role rebuilt every crate of the server.

## Choice

| Layer | Crates, with their lines at the split, unit tests included |
|---|---|
| Common | `wire` 5,700, `role` 1,100, `flow` 1,100, `topology` 1,300, `stream` 1,900 |
| Roles | `gateway` 3,500, `proxy` 4,400, `machine-log` 900 |
| The sequencer | `sequencer` 2,300, `consensus` 3,800, `controller` 2,200, `recovery` 1,500, `certifier` 1,000 |
| The shard | `shard` 6,300, `shard-state` 2,700, `history` 2,400 |
| All roles | `protocol` 600 |

A script moved the files and items and rewrote each path, and a second one made public what the compiler reported as private. All 334 simulator scenarios
passed unchanged. `tests/layering.rs` keeps the rule.

| Question | Options | Choice |
|---|---|---|
| Where does `Context` go? | The review put it in `wire`. But it holds the tick clock and the background budget, which would have followed it. | `role`, above `wire` |
| The replicas' messages to each other | They contain the ledger, the horizons and the state's metadata, which would have moved about 600 lines of a shard's internals into `wire`. | They travel as bytes that only replicas decode. That costs one copy of each copied page, and a length on the wire. |
| The sequencers' messages | As bytes, each append would be copied once more for each follower, on the leader's core. | They stay typed, in `wire`. The conversion to the Raft library's types stays in `consensus`. |
| The log recovery | It needs `Consensus` and the log, and the sequencer needs it. One completion type for all disk jobs closed that cycle. | `consensus` is a crate below both, and the controller's job has its own completion type. |
| The shard | With only `history` removed it had 9,034 lines. | The eleven modules that send no message and schedule no job form `shard-state`. |
| The machine log in the map | Stored maps encode it as a tier of relay. | `Role::MachineLog` is a variant of its own, and a conversion keeps the stored bytes. The status still says `relay`, as the manual documents. |

## Cost

Functions of `wire` are no longer inlined into the roles in a `--release` build, unless they are generic or marked. The `dist` profile optimizes the whole program, as before.
These are alternating runs of `benchmarks/single_machine.py scale-1` with `--release` builds, on a 32-core virtual machine. All passed without a violation.

| Commit | Cleared p50, ms | Cleared p99, ms | CPU s per million requests | Clean build, s |
|---|---|---|---|---|
| `af3ef0f` | 5.41 (the host withheld 2.3 cores), 2.80, 2.75 | 13.6, 5.15, 4.80 | 106, 111, 111 | 94 |
| `a86b7bd` | 2.77, 2.77, 2.81 | 4.93, 5.09, 4.96 | 113, 114, 113 | 101 |

The latency is equal. The CPU time is 2% higher, nearly all of it in the gateways. About 380 items and fields became public, so the compiler no longer reports them when they fall out of use.

A second series compared the release with `b9b7b78`, which also has keyed offers, the compact feed and the cheap takeover. All runs passed without a violation.

| Commit | Cleared p50, ms | Cleared p99, ms | CPU s per million requests |
|---|---|---|---|
| `af3ef0f` | 3.13, 2.88, 2.99 | 6.01, 5.09, 5.57 | 112, 110, 111 |
| `b9b7b78` | 3.15, 2.94, 5.15 (the host withheld 1.3 cores) | 5.57, 5.38, 12.5 | 115, 114, 108 |

In the quiet runs the CPU time is 3% higher, so all later changes together added about 1% to the split's 2%.

## Code for old programs

The second write of the map for the client commands of 0.1.0, the wrapping of records for its `backup`, and a client's timeout for the stalled pages of 0.2.0 are deleted. Three
pieces on the review's list stay. A map of format 2 is still overwritten once, because a server of 0.1.0 would otherwise discard the converted files as damaged. The position of
`archive` in `cluster.json` and the flags of the stored horizons are now the released format 4, so removing them would need a second reader.
