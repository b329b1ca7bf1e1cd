# A silent name server kept nodes and commands from connecting

**Symptom.** With the first of two name servers silent, each lookup takes 5 s. A restarted machine never rejoined, `offer get` failed, and `cluster status`
said `unavailable` while writes committed.

**Cause.** The lookup was inside timeouts that were chosen for a network round trip: 3 s for a node's handshake, 1.5 s for a command, 5 s for a client and
for the S3 library. Each retry began a new lookup. Nodes and clients also tried a name's addresses one after another, so a silent first address used up the whole timeout.

| Option | Judgement |
|---|---|
| Longer timeouts | They would delay every detection of a dead peer, and each reconnection would still take 5 s. |
| A resolver library that asks all name servers at once | It bypasses the system's name service, such as mDNS and LDAP. |
| **Lookups that outlive their caller, and a cache** | Only a process's first connection to a name waits. |

**Fix.** `folkring-tcp` serves nodes, commands, clients and the S3 client. A name has one lookup at a time. Handshakes, commands and a client's discovery start their timeouts after the first
one. Later callers wait 100 ms for a new result, and then use the previous one, also if the lookup fails. Addresses are tried 250 ms apart.

**Cost.** A changed address can fail one more attempt. A command waits for the resolver's own timeout, once, if a name of its map does not resolve.
A client's first request to a newly discovered gateway can time out and is repeated.

With a real silent name server in a network namespace, `cluster status`, `offer cancel-all`, `offer get` and `export` each took 5.0 to 5.3 s. With af3ef0f, the cluster never elected a leader.

**Tests.** `nodes_clients_and_commands_connect_although_each_lookup_takes_5_s`, and the unit tests of `folkring-tcp`. The S3 client's use of it has no test with a slow lookup.
