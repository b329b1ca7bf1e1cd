# Gateways that closed before clients knew the others

**Found by** the operator's tools tester (a model). After a cluster grew from 3 to 20 machines, `backup --follow` archived nothing more.

**Cause.** The controller closes the gateway of a machine with other roles once three machines run only a gateway. That took about a second, whereas
clients list the gateways every 5 s. A client then knew only closed gateways. Removing the original machines right after adding others had the same effect.

**Fix.** A healthy gateway closes only when three of the remaining ones, or all of them, have been in the map for 10 s. The leader counts that time itself,
so neither the map nor a message changes, and a new leader counts again. Keeping the first gateways for good was the alternative, but they share a core with a
sequencer or a shard, and a removed machine cannot keep one.

**Cost.** After growth or an election, closing a gateway and finishing a removal take up to 10 s longer.

**What remains.** A client can be [suspended](suspended-clients.md) or cut off for that whole time.

**Test:** `gateways_close_only_after_clients_could_discover_their_successors`.
