# Scale 10 on 200 one-core servers

## Questions that one machine cannot answer

1. Which role limits scale 10 in the automatic layout, whose counts above scale 7 are estimates, and in which functions does it spend its time?
2. At scale 7 the tick settled at 23 ms, although no role was saturated. What do shorter ticks gain, where a packet takes 100 us?

Two hundred servers are the largest cluster that the target allows, and the cost model needs all of them.
