# `token create` printed a revoked token

**Found by** the clients tester (a model). After an upgrade, `token create` of release 0.2.0 printed tokens that were already revoked, for a subject that was revoked after the upgrade.
The current command did the same on a host that reached no sequencer.

**Cause.** A token records the latest revocation that its issuer knows. Without an answer, the command silently used the directory's saved map. The old binary gets no answer, because it has another wire version.

**Fix.** The command compares its map with the leader's, and warns if it cannot. It still prints the token, because signing without a running cluster is a documented use, and the token is
valid unless its subject has been revoked.

**What remains.** A gateway cannot accept the old binary's token. Its claims are those of a token that the same host created before the revocation with a fast clock, and a revocation
must cover that one. The nodes would have to speak wire version 4 to the old binary, with its layout of the map.
`known_issue_token_that_release_0_2_0_creates_after_a_revocation_of_its_subject_is_revoked` shows it.

The released binary confirmed this, in a directory with only the bundle and the secrets. Its tokens from before and after a revocation differed only in their random ids and in times from the host's clock. Accepting a later
`issued_at_ms` would thus let a fast clock defeat a revocation. A directory that also has a running machine's data is not affected, because the old binary reads that machine's map.

**Cost.** One more round trip to the sequencers.

**Test:** `token_create_warns_unless_the_leader_confirms_the_latest_revocation`.
