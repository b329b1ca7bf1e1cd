# Commands that needed an unrelated shard

**Found by** the clients tester (a model). While the shard of slot 1 was down, `watch --after-revision`, `import` and `offer get --revision` failed, although they did not use it.

**Cause.** The client read the revision, and probed gateways, by looking up offer 1.

**Fix.** Both look up no offer, which needs only the leader. The cost is that a probe no longer shows whether a gateway reaches that shard.

**Test:** `watch_resumes_while_every_shard_is_stopped`.
