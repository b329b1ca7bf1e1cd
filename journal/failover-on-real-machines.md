# Faults and tails on 100 one-core servers

## Questions that one machine cannot answer

1. What is the p99 at scale 1 without the generators' own stalls, and are one-core generators better than those with four cores?
2. How long do followers hear nothing from a live leader? The election timeout must exceed that.
3. How long does clearing pause for each role's fault at peak load, and why does the return of a failure domain cost more than its loss?
4. Do the machine log's priority and the controller's moves change the tail?

Stalls and packet costs exist only on these machines, and 100 servers are the smallest cluster for which the targets are stated.

For a second cluster:

5. Do the cheap takeover and the compact feed keep their gains here, and what is now the highest scale within a p99 of 125 ms and a feed lag of 250 ms?
6. Do `faults.toml` and `gray-faults.toml` run whole without a violation?
