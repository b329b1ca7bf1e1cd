# The wide path on 100 one-core servers

## Questions that one machine cannot answer

1. At scale 7, which 100 servers did not hold, does the wide path gain on the inline log, and which role limits each?
2. What do a log server, a cache and a thin leader cost where a packet takes 100 us? The controller's counts rest on estimates of that.

Packet costs and stalls exist only on these machines, and 100 servers are the smallest cluster for which a target is stated.
