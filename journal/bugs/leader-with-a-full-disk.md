# A leader whose disk is full

The tester of the operator's tools (a model) filled the leader's file system. From the next log truncation on, 1 of 645 posts committed in 70 s, although the other two
sequencers had space. The truncation could not write its checkpoint, the leader therefore refused writes, and nothing made it hand over.

Each message between sequencers now says whether the sender has less than `sequencer_reserved_bytes` free. Such a leader hands over before it has to refuse anything,
and such a voter is not chosen as a successor. It can still win an election, and then hands over. We did not forbid its campaign, because it may have the only complete log.
If a majority lacks space, the leader stays: a successor would accept writes until those followers fail.

It costs one byte per message. The tests are `leader_with_a_full_disk_hands_over_once` and `leader_stays_while_most_disks_are_nearly_full`.

The tester also suspected that a leader which is cut off from all proxies keeps leading. We cut it off from all proxies or all storage nodes, in either or both directions, on
3 to 54 simulated machines. Writes resumed within 4.3 s in all 36 cases without a change. `writes_resume_when_the_leader_is_cut_off_from_all_proxies_or_all_storage` keeps 12 of them.
The suspicion was right for [a cluster with one proxy](only-proxy-cut-off.md).
