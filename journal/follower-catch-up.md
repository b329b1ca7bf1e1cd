# Pacing a follower, and reading its clock

## Catch-up

On 100 real machines, a sequencer that returned after 15 s took 45 MB from the leader at full speed. The median latency of
cleared loops was 313 ms for 3 s. Subscribers already had a catch-up budget; Raft followers had none.

| Option | Verdict |
|---|---|
| A smaller Raft window | Bounds bytes per round trip, not per second |
| Pace unless too few other voters respond | A follower with a stalled disk still answers heartbeats |
| Delay appends of committed entries, unless commits have stalled for 100 ms | Chosen; only this one was built |

The follower receives the log's rate plus `catch_up_bytes_per_s`. A scenario checks both the pace and its exception. The
gain on real machines was not measured when this was written. The leader also announces itself to a subscriber that
fetches from it, which then prefers the other sequencers.

## Clock

The promise check saw a loop clear that was sent 29 ms after an offer's `expires_at`. The leader took each follower's clock
from its last message, and an acknowledgement can wait for a sync after its clock was read. A scenario with delayed
messages gave a log time 66 ms behind. The leader now keeps the least delayed reading of the last 1.6 s, and the scenario
is within 3 ms. If all of a follower's recent messages are delayed, the lag remains; removing it would trust one clock.

## One implementation of each

Subscribers and followers now use the same credit (`catch_up.rs`), with different burst limits. Two lagging followers therefore share
one budget, where each had its own. The tick clock and the peers' wall clocks use the same `RemoteClock`, which keeps the least delayed
sample of the last 0.5 to 1 s. Both scenarios above pass unchanged.

The merge introduced a defect, which a review found and 6,500 simulator seeds had not. `RemoteClock` ends a period only at a sample, and
followers hear each other only in elections. A new leader therefore used readings from the previous election, and two clocks that were
wrong at different times could advance the log time by 600 s. A peer's estimate is now discarded after 1.6 s of silence, and a unit test covers it.
