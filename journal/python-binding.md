# The Python binding

The replica must apply 60,000 changes per second while Python code searches, and the retry rules should exist once. So
the package binds the Rust client. Requests cross as the API's JSON and `msgspec` types them, which needs no
conversion code per message. In a debug build a batched write costs 25 us of CPU, and a concurrent asyncio write 165 us.

The first version used `pyo3-async-runtimes`. The manual's example, which exits right after `asyncio.run`, died with
SIGABRT on a loaded machine. My diagnosis, without a core dump: the native thread that completes a future is still
inside `call_soon_threadsafe` when the interpreter finalizes. Now one thread makes all callbacks, and an `atexit` hook
waits for it and stops it.
