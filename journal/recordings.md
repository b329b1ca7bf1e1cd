# Recordings for backtests

## Problem

A fleet's author could test a search only against a live cluster, and never twice on the same market.

## The file

| Option | Judgement |
|---|---|
| JSON lines, as `watch --json` prints | The recorder must decode and format every change. Not built. |
| The gateway's compact messages, undecoded (chosen) | 6.1 million offers and 20 s of 25,000 changes/s took 134 MB, 0.9 s of CPU and 41 MB of memory. |

Each frame is one write, so a killed recorder loses nothing that it had received. A cut record counts as the end. A damaged length must not look like such a cut, which would silently shorten a backtest, so the
record header has a checksum of its own. The test cuts a file at every length and flips a bit in every byte. A recording cannot be made again, so the command never overwrites one.

## The replay

A replay in real time, by a background thread, would make a backtest slow and its result depend on the machine. So the book moves only when told to. `wait_for_revision` is that command, which lets one loop drive a live book and a recording;
it stops at exactly the revision, also inside a frame. `replay(step_ms)` gives a solver the batches that it would see with that cycle time.

Opening the file above takes 2.0 s, and replaying its 728,000 changes 1.1 s.

A backtest's own loops are not applied. The recorded fills of other fleets state absolute quantities, so they would contradict them.

`clients/python/examples/array_solver.py` uses only what the manual describes. In 15 s on `bench-market` it cleared 284 of 285 proposals, and on the recording of that run it found 232 loops in steps of 100 ms.
