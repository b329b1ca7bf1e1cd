# The admission window

Credits from the leader have replaced this window; see `flow-control.md`.

Each gateway bounds its writes in flight, so that the backlog forms where cancels can pass it. The first window shrank
by a quarter in every period whose mean commit latency exceeded `target_latency`.

## The problem

At scale 3 on 32 cores, background disk work during a 1 s burst pushed the commit latency past the target. The windows
fell to about 2,000 and stayed there for 5 s after the burst: 100,000 refusals/s and a p50 of 300 ms, with no thread
above half a core. On 100 small machines, scale 2 had a p50 of 111 ms against a target of 100. The rule assumed that
all latency is queueing behind the gateway's own requests. Where it is not, a smaller window only loses throughput.

## Options

The figures come from the model in the tests of `gateway/window.rs`: four gateways, a delay of 45 ms, then one queue
that serves 40,000 requests/s. The target is 100 ms and the ordinary load 32,000 requests/s.

| Rule | Delay rises to 150 ms: lasting commits/s | Commits in the second after 2 s of stalls | Lasting 5x overload: mean latency |
|---|---|---|---|
| The first rule | 1,689 | 10,676 | 97 ms |
| The new rule | 32,000 | 39,496 | 91 ms |
| Without its floor | 32,000, but down to 1,978 meanwhile | 14,691 | 90 ms |
| Without its rising target | 1,491 | 39,496 | 91 ms |
| Without its probe | 32,000 | 39,880 | 400 ms |

Every variant commits 40,000 requests/s in the overload.

- **Floor.** The window never shrinks below 1.25 times the best recent throughput times the lowest recent latency.
  Throughput is estimated as weight in flight over latency, because commits arrive in a burst after a stall.
- **Rising target.** It is at least 1.5 times the lowest recent latency, and at most four times the setting.
- **Probe.** In a lasting overload the lowest latency is the target itself, so the target would climb to its limit.
  BBR drains its queue periodically for this reason, but one gateway of 65 cannot drain a shared queue. So all congested
  gateways halve their windows in the same quarter of a cycle, timed by the log's timestamps.

## Whether the window keeps a leader saturated

At scale 10 the leader stayed saturated for up to 40 s (`thousand-machines.md`). Simulated nodes take no CPU time, so we put the real
window into a model of one gateway's share, which we did not keep: 950 commits/s, a delay of 115 ms, then the leader's queue. Candidates per
transaction rise linearly from 1.1 at 115 ms to 1.3 at 211 ms, which joins two measurements of different clusters. The table gives the seconds from
the start of the workload's burst until no commit takes more than 150 ms.

| The leader's spare capacity | 5% | 10% | 15% | 25% |
|---|---|---|---|---|
| Present rules | Over 60 | Over 60 | Over 60 | 5.1 |
| No retries | Over 60 | Over 60 | Over 60 | 5.1 |
| `min_in_flight_requests` 64 instead of 256 | Over 60 | Over 60 | Over 60 | 5.0 |
| Target 1.25 and floor 1.1 times the base latency | Over 60 | Over 60 | Over 60 | 4.9 |
| Always 1.1 candidates | 9.4 | 4.9 | 3.2 | 2.0 |

So in this model the losing candidates sustain the state. Retries only lengthen the tail (p99 2.1 s against 0.65 at 10%), and a
window that keeps the leader busy also keeps a queue before it. The lower minimum slowed the recovery from a pause of 0.5 s below
saturation, from 1.0 to 1.4 s. The lower target gained 1 to 2% of commits, too little to change untested on real machines. We changed nothing.

## Weaknesses

A lasting rise of the delay is recognized only after one or two cycles of 16 periods. In the model, throughput was a
third for 3 s. A delay above four times `target_latency` still closes the window, though slowly.

The old test held the latency at 500 ms whatever the window, and expected the minimum window. That is the case that
must not shrink now. Its replacement makes one shard's latency proportional to the window.
