# One diagnosis for status, console and metrics

## Problem

"Healthy" meant that there was a leader and that each node called itself healthy. A full replica is healthy in that
sense, and so is a sequencer in the wrong rack. On 0.1.0, with `disk_reserve_bytes` above the free space, the headline was
`healthy, 18 of 18 nodes healthy` while every post was refused. After machine 2 of four was removed, two sequencers
and two replicas of every shard were in `zone-0`, and status listed no problem. The command line and the gateway also
built their statuses separately, and the console and the alerts each drew their own conclusion.

## Decision

One function turns the map and the reports into problems, and the state is `healthy` exactly when there is none.

| Where it runs | Verdict |
|---|---|
| In the leader | It would have to decode every report, which it now only stores, and there is no diagnosis without a leader |
| In each consumer | Three copies of the rules, in Rust, JavaScript and PromQL |
| In the command line and the gateway, from shared code | Chosen. The leader adds one flag: whether it refuses writes |

`cluster restart` and `cluster start` still wait only for healthy nodes. A rolling restart makes settings and versions
differ on purpose, and it is also how an operator lowers the reserve of a full cluster.

Every node's health report carries about 25 bytes on its machine. Sending all settings would add several hundred, and a
hash of them cannot name the setting, so a node sends only those that differ from the defaults for the current map.

Without a leader nobody has the reports, which is why the console showed the surviving machine as dead. The gateway now
asks the nodes directly. That was not enough: the first screenshot still had three red rows, because a node that waits
for a leader is unhealthy too. A machine that answers is now drawn as running, and is not listed as a problem.

## Forecasting a full disk

In one measured run the files swung from 4.7 to 11.7 to 8.8 GB in five minutes, because of merges.

| Method | Verdict |
|---|---|
| The slope of the last minutes | 7 GB in five minutes forecasts about an hour for a 100 GB disk that is not growing |
| `predict_linear` in Prometheus | Leaves `cluster status` without a warning |
| Counting the bytes that shards store | Misses every other user of the disk |
| The decline of the *most* free space between two consecutive periods | Chosen |

Periods of 10 to 640 minutes are tried, and the earliest forecast wins. Each may look only 48 periods ahead. In the unit
tests, 7 GB merges alone and one import of 1% give no forecast in 2,000 minutes, and disks that fill in 1.5, 24 and 240
hours get one that is within 0.6 to 1.7 times the truth. I had expected at most 1.5 times, but a merge can move a period's
peak by three of its ten minutes. The inputs are synthetic; no real disk was watched for hours. A restarted machine has no
forecast for 20 minutes, so a fixed threshold of four reserves remains.

## The console

Its three faults were of one kind: the page kept an answer after its question had changed. Each panel now names its data
source, and is emptied when that source fails or has been silent for 5 s. A look-up writes into a placeholder that any later
input removes, so a late response has nowhere to appear.

## A library surprise

Prometheus 2.34 answered our first discovery configuration with 401 errors, although the same token worked with `curl`.
`authorization` within `http_sd_configs` needed an explicit `type: Bearer` there.

## The rules in detail

This is the behaviour at commit `63c583f4`.

A machine forecasts when its disk will be full once it has run for 20 minutes, and looks up to three weeks ahead once it has run for a day. Space that a merge takes and returns does not count as growth.
Above 32 machines, the health of machines without a sequencer is unknown while there is no leader, and the fleets' sums are a few seconds old.

A supervisor restarts a node after 50 ms, and backs off to 2 s. A node whose reads fail recovers from its peers if the error persists for about 5 s while new files are readable and the other nodes with its data are healthy.
Otherwise it keeps its files and tries again. `cluster stop` waits up to 8 s for all sequencers to be healthy, so that any one machine's directory can be emptied afterwards.
