# Quotas

## Writes per second of a subject

A subject can use one gateway or hundreds, and its rate is for all of them together. No write may wait for the limiter, and a cluster without quotas may pay nothing.

| Option | Against |
|---|---|
| Each gateway allows the whole rate | Up to N times the rate |
| Each gateway allows 1/N | A client that uses one gateway, as ours do, gets 1/N |
| One home gateway or proxy for each subject | A further hop for each write, and a failover of its own |
| Counting in the log | Rejected proposals are not in it, and write gateways need not follow it |
| **Local buckets, with shares from a coordinator** | Exact only on average |

Each gateway reports attempts and admissions every 250 ms, for subjects that were active, to the first gateway of each zone. Each of those keeps the whole bucket, and replies with its balance and the
gateway's fraction of the demand. The coordinators compute the same thing from the same reports, so there is no election, and the loss of one changes nothing. An excess between two reports makes the balance negative and is paid back.
Before its first reply a gateway assumes half of the rate.

A coordinator that was paused would charge the reports of the whole pause against the balance of one second, and block the subject for as long again. So it drops reports that are more than 750 ms old.

A rate of 0 is different: it must be exact, and a retry of a committed write must still get its result. The proxy decides it, [like a halt](controls.md). The gateway passes 100 such writes per second.

A client that reported `QUOTA_EXCEEDED` after its request timeout would fail every import that is longer than that timeout at the given rate. So the timeout of a throttled write runs from the client's last verdict.

## Open offers of a member

Posts of one member conflict with nothing, and can pass through all proxies at once.

| Option | Against |
|---|---|
| Count at the shard, without a conflict | Inexact: in the simulator, 60 concurrent posts through 3 proxies left **46** offers under a limit of 10 |
| Counts in the caches | Memory for every member also without a quota, and as inexact |
| An allowance for each proxy | Allowances are stranded in idle or failed proxies, and a limit of 10 cannot be divided among 30 |
| A home proxy for each member | Its failover needs a fence, and gateways choose proxies by load |
| Numbered positions, each a key at the leader | Needs a stored index of free positions |
| **Count at the shard, a tally in the batch, and one key per member at the leader** | One member's concurrent posts through different proxies conflict and are validated again |

The last leaves exactly 10 offers and refuses 50. The key is a 32-bit hash, like that of a put, so the leader still reads no member. Posts in one batch do not conflict with each other, so a client with one gateway
posts a batch per round. Without the quota there is neither the count nor the key.

## Measurements

On a local cluster of 3 machines, on a shared and saturated host, six HTTP clients posted without a pause and ignored `Retry-After`. These are the commits in each second after `quota set`:

| Rate | Gateways | Commits |
|---|---|---|
| 50 | 1 | 88, 50, 50, 50, 50, 50, 50, 50, 50, 50 |
| 50 | 3 | 60, 49, 51, 50, 50, 51, 50, 49, 50, 50 |
| 300 | 3 | 275, 370, 392, 345, 302, 301, 293, 306, 304, 303 |

The excess at the start is the saved second. With a quota of open offers, an import of 100,000 offers of 20,000 members took 6.3 s instead of 4.5 s, and one of a single member 6.7 s instead of 1.2 s.
Those are single runs. Neither quota has been measured on many machines.
