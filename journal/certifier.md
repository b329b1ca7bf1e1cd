# Making the certifier fit one core

## Problem

At scale 10 one leader certifies about 350,000 candidates per second with 800,000 offer keys. The target is
0.15 core, or 430 ns per candidate. The first version, with serde for every record, needed about 1,900 ns.

`cargo run --release -p folkring-protocol --example certifier_benchmark` generates that mix: 60 million offers
without skew, validations 30 ms old, and nearly every candidate committed, which is the expensive case. It
reports the median batch, including decoding and the encoding of transactions and verdicts.

## Steps

All runs shared 8 AMD EPYC cores with compilers, so only large differences mean anything. Versions ran alternately,
with 524,288 window entries. Each row includes those above it.

| Version | ns per candidate, load average 15 to 21 | Load average 42 |
|---|---|---|
| Postcard everywhere; a 72-byte state per way | 1,893, 1,865 | 1,851, 1,965, 1,577 |
| No `memcpy` per integer; byte slices written whole | 1,963, 1,730 | 1,432, 2,089, 2,296 |
| States in a ring buffer; way chosen without a branch | 1,426, 1,522, 1,445, 1,514 | 1,643, 1,304, 1,272 |
| Sets prefetched for 48 candidates; length-prefixed words for candidates; transactions written directly | 715, 433, 507 | 669, 672, 667 |

The result is 0.15 to 0.25 core on this host, so the target is not shown to be met. The last row's three changes
were measured only together.

- **Wrong guess:** `memcpy` was 17% of the first profile, so a better output buffer looked like an easy gain. The time
  moved into the per-byte loops, and the gain is within the noise.
- **Cache misses** were 30% of the third version's profile. Decoding between two lookups is too long for the processor
  to overlap them. A loop that only loads the sets lets it, without an intrinsic or unsafe code.
- **Fixed-width candidates** were not built: about 90 bytes per offer would double what the leader must decrypt.
  One length nibble per word keeps the size close to that of varints, and no load depends on the previous one.
- **The ring buffer** also shrank the table that each new leader allocates, from 37-45 ms to 9-10 ms.

Committed verdicts and the details of posts, edits and loops were the last values that passed through serde. On a
quiet 32-core machine, one run each, writing them directly took a candidate from 426 to 384 ns, which is 0.134 core.
Fat LTO gave 369 ns. So most of the earlier miss was the busy host.

The length-prefixed words later gave way to flags and varints, at the same speed and half the size
(`wire-encoding.md`). A profile of that version had two cache-miss sites left. Seven alternating runs at a load
average above 20, each row including those above it:

| Version | Best ns per candidate | Median | Worst |
|---|---|---|---|
| Length-prefixed words | 363 | 425 | 576 |
| Compact candidates, transactions and verdicts | 345 | 367 | 522 |
| Posts are not recorded in the window | 290 | 312 | 456 |
| A prefetch instruction per key while decoding, in groups of 24, instead of a loop of loads | 221 | 235 | 444 |

A post's offer id depends on its revision, so its set could not be prefetched. It need not be recorded at all: every
validation of an offer is at least as new as its post. The loop of loads overlapped its misses with each other, but not
with decoding.

## Window size

A full set's oldest write is its eviction floor, so a set needs no field for it and fits one cache line. Share of
candidates that must be validated again:

| Entries | Validation 30 ms old | 100 ms old |
|---|---|---|
| 65,536 | 10.7% | 99.1% |
| 262,144 | 0.14% | 6.6% |
| 524,288 | 0.011% | 0.80% |
| 1,048,576 | 0.001% | 0.066% |

These figures include posts. Without them, 524,288 entries give 0.54% at 100 ms.

The default is 262,144, and 524,288 from 300 machines: the smallest that keeps this share below 1% at 100 ms.

## A bug that the history checker found

The window holds an offer's numbers but not its wants. The first version kept recent edits' wants only for other
edits. A cancel or fill that raced with an edit therefore returned the old wants, while its retry returned the new
ones: 6 of 49,517 commits in one run. Every trader's write now inherits the terms.
