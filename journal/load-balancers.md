# Clients behind a load balancer

## The problem

Each gateway's certificate named only its own host, so nginx with `proxy_ssl_verify on` answered 502. A client that did reach a gateway through a
balancer read `GET /v1/gateways` and left the balancer for the addresses in it, which a client outside the network cannot reach.

## Options for the client

| Option | Result |
|---|---|
| List only the public endpoint, as one gateway | Not built beyond the list. With one gateway the client has no standby, no second feed stream and no divided download. |
| Route by a header or by SNI to a chosen gateway | Not built. It needs a rule for each gateway in the balancer, which a cloud's TCP balancer cannot have. |
| List the endpoint, and let the pool enter it four times | Chosen. Every mechanism already identified a gateway by its index and not by its URL, so none of them changed. |

Two entries can reach the same gateway. A silent standby is replaced by a new connection, so that corrects itself.

A client that was given a gateway's own address could stay on it, or move to the balancer. Staying would put all running fleets of an existing cluster on their one seed
gateway when the option is added. Always moving would strand an operator whose balancer is down. So it moves only while the public endpoint answers.

## What the real programs showed

The first version passed with haproxy in TCP mode, and failed in three ways with nginx 1.22.

1. **A write stream took 5 s to open.** The client sends no write before the response's headers, so that a failure to open is `REFUSED`. nginx holds
   those headers until the first message, and only the client's ping after 5 s flushed them. The test still passed its first phases, only slowly. I found the cause after the next fix,
   which closed such streams after 2 s and so stopped all writes. Each call now begins with a probe. An empty first response from the gateway would also serve other
   clients, but it changes what existing programs receive.
2. **A stream to a hung gateway never closed,** because nginx answers the pings itself. The workload made no progress for 90 s after one gateway got SIGSTOP. A stream through a
   balancer is now closed when a probe stays unanswered for 2 s. My first guess was `least_conn`, which favours a gateway whose calls get cancelled; round robin alone changed nothing.
   The request that selects a download's revision has a timeout for the same reason.
3. **That stream still looked alive if it had opened before the hang.** nginx answers each probe with a window update, and the client took those bytes for a large result on a slow link,
   which restarts every timeout. The test stopped only one gateway, and passed whenever the stream was on another. It now stops each in turn, and a balancer's bytes count only from 400 at a time.

`on-marked-down shutdown-sessions` in haproxy would move plain HTTP clients off a failed gateway, but it also cuts the calls that a stopping gateway is finishing. It is off.

nginx repeats a PUT on another server after a read error. The second gateway could answer `REFUSED` for a write that the first has committed, so that location has no retry.

## Load

`folkring.toml` at scale 0.02 (1,700 writes/s, 60 fleets), a debug-profile build, three machines on loopback, single runs. Other jobs kept the host's load average between 40 and 130
on 32 cores, so the latencies mean nothing: the direct run had a p99 of 2.3 s too. No run had a violation, with gateways killed, stopped for 6 to 7 s, or restarted.

| Path | Loops cleared per second |
|---|---|
| Direct | 169 |
| haproxy | 161 to 164; 157 with each gateway killed in turn, 161 with one stopped, 162 during `cluster restart` |
| nginx, four workers | 173; 159 with kills, 153 with one stopped |
| nginx, one worker, first version | 0 to 54 |
| nginx, one worker, without pings and probes, and with a doubling timeout | 151, with a p99 of 23 s |

One worker was saturated, at 30 s of CPU in 32 s. The first version then made it worse: each client pinged and probed its four entries on new connections, and nginx logged 36,000 abandoned
handshakes in four runs, against 4,100 in one shorter run afterwards. A ping through a balancer says nothing about another connection anyway. The two changes were not measured apart, and the
host's load differed between those runs. The cost of a balancer on a quiet host is unmeasured.

A key rotation behind nginx, with a reload after each step, failed none of 119 posts.

## The rules in detail

This is the behaviour at commit `63c583f4`.

A cluster has up to 32 TLS names. Added machines get them too, and a key rotation keeps them. No node accepts `balancer.pem` on a link. haproxy notices a failed gateway by `/healthz` within about 1 s, or 5 s if it hangs.
nginx holds a response's headers until its first message.
