"""Awaits a native call from asyncio."""

import asyncio
import atexit
from functools import partial
from typing import TypeVar

from ._native import Call, stop_callbacks

T = TypeVar("T")

atexit.register(stop_callbacks)


async def await_call(call: Call[T]) -> T:
    is_done = asyncio.Event()
    task = call.start_task(partial(asyncio.get_running_loop().call_soon_threadsafe, is_done.set))
    try:
        await is_done.wait()
    finally:
        task.cancel()
    return call.run_blocking()
