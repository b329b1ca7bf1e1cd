# A restart waited for a node that had left the map

The operator's tester (a model) ran `drain-machine 0` and then `cluster restart`. In three of four attempts the command waited for its whole timeout and
restarted no other machine, although the cluster was healthy.

The command listed the machine's nodes once and waited for all of them. The controller removed some of them meanwhile.

Each poll now lists the nodes from the current map. It requests the restart from any node that still has its old incarnation, so a request to a node that
has just been removed is repeated. This costs one more exchange with the sequencers per poll.

The test `restart_ends_if_nodes_leave_the_machine_meanwhile` keeps the machine down until its drain has ended.
