# Faults at every step of a first start

One new cluster [stayed without a leader](../faults-on-real-machines.md), probably after a late fault of a benchmark had paused and killed a sequencer. Random starts did not show that,
so a developer (a model) enumerated the steps in `recovery/first_start.rs`, with three and five voters.

| Step | Fault |
|---|---|
| Each event of one sequencer | It loses power, all sequencers lose power, or it is paused and then resumed or killed. |
| Each disk operation, from the creation of its first file | It crashes, and loses power again as soon as the next process has opened the log. |

Every run elected a leader without an operator, and no restarted sequencer counted its log as lost. By reading, the server has the same order as the simulator: it removes the marker
of the first start only after the log's first record is synced, and before its first message.

The likely explanation is a sequencer that was never started again. A new cluster needs all of three voters, or four of five, and its status then names `accept-surviving-disks`. A plain majority
would be unsafe: A and B commit, A is initialized again on an empty disk while B is unreachable, and A and C then start a second history. We have no logs that confirm this explanation.

`new_cluster_waits_for_its_third_sequencer_and_names_it` shows the wait, its status and its end.
