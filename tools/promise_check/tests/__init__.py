"""Tests that need the path of a `folkring` binary in PROMISE_CHECK_BINARY."""
