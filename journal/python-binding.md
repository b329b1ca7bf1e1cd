# The Python binding

The replica must apply 60,000 changes per second while Python code searches, and the retry rules should exist once. So
the package binds the Rust client. Requests cross as the API's JSON and `msgspec` types them, which needs no
conversion code per message. In a debug build a batched write costs 25 us of CPU, and a concurrent asyncio write 165 us.

The first version used `pyo3-async-runtimes`. The manual's example, which exits right after `asyncio.run`, died with
SIGABRT on a loaded machine. My diagnosis, without a core dump: the native thread that completes a future is still
inside `call_soon_threadsafe` when the interpreter finalizes. Now one thread makes all callbacks, and an `atexit` hook
waits for it and stops it.

## A competitive solver

The first example solver searched in Python, and each step copied all offers of a good. `list_offers(limit=)` now reads a ranking
that the first query for a good builds and the feed then maintains; ranking everything in advance would more than double the
replica's memory. For the most popular good of a million offers, the full list takes 4.1 ms and the best ten 3 us, after 7 ms once.

The package also binds the search of `folkring solve`, and Python keeps the choice of loops and the proposing. In
`benchmarks/python_solver.py 1000000 10 2`, on a heavily shared machine, the example cleared 40,447 and 52,638 loops in 10 s, and
one thread of `folkring solve` 87,574 and 110,507. The example does not search while it waits for a batch's results.
