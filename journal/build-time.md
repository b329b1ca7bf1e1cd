# The time of the first build

## Problem

The README's demo should build within 3 minutes on 8 cores. Without whole-program optimization it still took 3:29. Cargo's timings show
452 units and about seven busy cores on average, so the total CPU time matters more than the critical path.

## Options

Each row is one clean build on 8 cores of an otherwise idle 32-core AMD EPYC machine, with three other variants beside it. That is not the
machine that took 3:29. All rows omit unused features of pasetors and hdrhistogram, which had added regex, flate2 and nom.

| Variant | Wall time, s | CPU time, s | Judgement |
|---|---|---|---|
| No other change | 154 | 1,089 | |
| Level 0 or 1 for 15 crates outside the request path | 150 | 1,059 | Level 1 saves almost nothing. Level 0 cuts protobuf from 31 to 6 s. |
| The previous, and level 2 for all others | 149 | 1,050 | No gain |
| The same 15 crates, and `lto = "off"` | 124 | 852 | `cargo install` would give servers without inlining between codegen units. Their speed was not measured. |
| Level 0 for nine crates, and one codegen unit for each dependency | 129 | 930 | **Chosen**, with eight of the nine. One unit needs no second optimization pass, and loses no inlining. |
| The chosen, and one unit for our 11 small crates | 128 | 926 | Not worth a list |
| The chosen, and four units for our crates | 138 | 917 | The last crates leave cores idle |

**Wrong guess.** We expected a lower optimization level to matter most. Only level 0 does.

The remaining critical path is 40 s up to raft, 73 s for `folkring-protocol` while the other crates compete with it, and 15 s for the binary.

## Result

Three clean runs of `taskset -c 0-7 cargo run --release -p folkring -- --version`, with the dependencies downloaded, ran on such a machine beside
the other commit's run on other cores. Commit `8d41cbc` took 130, 124 and 112 s, and `4b882ad`, which has more code, 116, 109 and 98 s. The gain is thus 12%, and most of
the difference from 3:29 is the machine. On that machine, 12% less would be 3:04; we did not repeat the build there.
