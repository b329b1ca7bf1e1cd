# Lost and returning machines under load

## Questions for a cluster

1. One return of the leader's failure domain [cost a gap of 534 ms and 29,329 refusals](refusals-after-a-takeover.md#on-real-machines-again), and that run's logs are lost. What stops the log after a return, and which rule then lowers the credits?
2. What do a returning log server, cache, replica, proxy and domain cost on the wide path, and which machine does the catch-up load?

Neither the simulator nor local machines charge for packets, so this needs the same 100 servers. The build logs each node's counters, bytes and longest pause every 100 ms.
