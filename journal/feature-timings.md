# Timing every feature through every interface

## Problem

The workloads measure only batched gRPC writes and the feed. A feature that is slow through another interface, or on
a large input, would not show there. `benchmarks/commands.py` sends the same request through unary gRPC, HTTP, the
command line and Python, and times the bulk commands.

## Measurements

`python3 benchmarks/commands.py 6000000` at `318d2e0`, once, on a 32-core AMD EPYC virtual machine with the default
local cluster. Requests are medians of five, in ms, and include the decoding of the response in Python.

| Request | gRPC | HTTP | Command | Python |
|---|---|---|---|---|
| Post with 1 want; with 1,024 | 2.0; 2.9 | 2.1; 4.2 | 17; 20 | 2.9; 5.7 |
| Loop of 3 legs; of 8 | 3.4; 3.9 | 3.1; 3.2 | 16; 17 | 3.1; 3.2 |
| Cancel-all of 1 offer; of 10,000 | 5.0; 101 | 4.9; 101 | 20; 116 | 4.4; 101 |
| Get 1 offer; 4,000 | 1.6; 7.0 | 1.3; 22 | 16; 29 | 2.4; 22 |
| A member's 1 offer; 10,000 | 1.8; 9.1 | 1.6; 47 | 16; 34 | 2.5; 44 |
| A member's 1 fill; 10,000 | 2.7; 12 | 1.9; 28 | 17; 34 | 2.2; 31 |
| Snapshot page of 1; of 10,000 | 1.7; 13 | 1.4; 53 | | 2.4; 32 |
| Page of all fills, 1; 10,000 | 2.2; **295** | 2.1; **304** | | |

| Bulk operation | Time | Client CPU | Client memory |
|---|---|---|---|
| `import`; repeated | 20.6 s; 17.9 s | 47 s; 49 s | 119 MiB |
| `export` | 7.2 s | 7.6 s | 48 MiB |
| `backup`; `restore` | 4.3 s; 15.1 s | 7.1 s; 14.9 s | not measured |
| `solve --until-idle` | **not idle after 60 s**, 6,997 loops | 63 s | 1,071 MiB |
| Python `open_book` | 4.7 s | 5.1 s | 681 MiB |
| Python: 10,000 queries of the replica by pair of goods | 0.10 s | | |
| Python: 20,000 writes as one batch; as asyncio tasks | 0.24 s; **1.45 s** | 0.27 s; 2.45 s | |

## Gaps at that commit, worst first

1. The solver used one core of 32 and did not finish. A book of 30,000 offers takes 1.4 s. It has since
   been made parallel (`solver-search.md`), but was not timed on this book again.
2. A page of all fills takes 25 times as long as one member's page of the same size, also on a small book.
3. An asyncio write costs nine times the CPU of a batched one.
4. A command takes 14 ms more than its request.
