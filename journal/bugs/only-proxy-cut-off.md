# A leader that the only proxy cannot reach

The tester of the core (a model) noted that `--proxies 1` can give a cluster without a standby proxy. One broken link between that proxy and the leader then stopped all writes,
because a follower asked for the leadership only when nodes on two machines kept searching for the leader. It now also asks when all proxies do.
A fault of the proxy itself can therefore cause handovers, at doubling intervals. The test is `leader_that_the_only_proxy_cannot_reach_hands_over`.
