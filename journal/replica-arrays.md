# Replicas for numerical code

## Problem

Converting a Python `Book` of 6 million offers to numpy took 14 s and 2.3 GB, and each worker process needed a replica. Opening a book under load took 27 s before the compact feed. A second download
doubled the memory and reported every offer as changed.

The figures are from `benchmarks/python_book.py`, with 6 million offers of two alternatives on average and 25,000 changes/s. The local cluster shared a 32-core machine with a load average of 50 to 100.

## Sharing the columns

| Option | Judgement |
|---|---|
| Private numpy arrays | Shared only by `fork`, and only with workers that start after each conversion |
| `multiprocessing.shared_memory` | Containers limit `/dev/shm` to 64 MB, and exceeding it is a SIGBUS. A crash leaves the segment behind. |
| One anonymous file, passed as a descriptor (chosen) | Freed with its last user. A worker that reads all 660 MB has 20 MB of private memory. |

Rust writes the file instead of mapping it, and skips blocks of zeros. Only this option was built.

## Times

| Variant | `open_book` | Its CPU s | Replica | `to_arrays` | Its CPU s |
|---|---|---|---|---|---|
| Before | 12.5, 15.0 s | 11.5, 11.8 | 1,250 MB | | |
| The first query for a good builds the index by good | 10.9, 12.3 s | 6.2, 6.9 | 1,100 MB | 1.3 to 1.9 s | 1.4 to 2.3 |
| One allocation for an offer's alternatives instead of two | 9.8, 10.1, 10.7 s | 6.4 to 6.9 | 860 MB | 0.5 to 0.85 s | 1.2 to 2.5 |
| The ids of a first snapshot are indexed after the download (chosen) | 8.2, 9.3, 9.5 s | 2.0 to 2.2 | 850 MB | 0.5 to 0.82 s | 1.0 to 2.6 |

The first conversion's CPU time includes importing numpy. The first query for a good takes 0.8 s and 160 MB, and the feed waits for it, as it does for `to_arrays`.

The last change alone took loading from a file from 6.1 to 2.0 s, in three alternating runs each. Inserting each offer into the hash table had stalled on two cache misses, which a loop that does nothing else overlaps.
An estimate of the final size, to avoid rehashing, became unnecessary. The download now mostly waits for the servers. When `open_book` returns, the lag is about the download's duration, and the buffered feed then removes it.

## A second download

Queries fail during a second download anyway, so the follower takes the old replica and merges the snapshot into it. An offer whose fields are all equal stays untouched; a version alone would not do, because a restore can reuse it.
With 1 million offers and a replaced token:

| | Peak after the first download | After the second | Offers reported as changed |
|---|---|---|---|
| Before | 251 MB | 459 MB | 1,006,583 |
| Now | 180 MB | 183 MB | 0 |

The solver and the loop finder instead free their book and graph before the download, and keep only the ids of their reserved offers.
