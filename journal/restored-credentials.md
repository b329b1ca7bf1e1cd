# Keeping credentials in a restore

## The problem

A restore created new keys and default settings. After a disaster, every fleet needed a new token and a new `ca.pem`, and a forgotten `--set` changed the retention silently.
Copying the keys is easy. But three things were safe only because the keys changed.

## Revoked tokens

Revocations are in the cluster map, which a backup did not hold. The state at the restored revision would be wrong: a token that was revoked because it did the damage
must not return with a restore to the time before. So the archive keeps only the newest record, and the restore takes the union of that, of the directory's map and of the
maps of machines that still answer. `token revoke` now saves the leader's map in the directory, which covers revocations after the last backup.

A revocation of a subject covers the tokens whose *revocation version* is at most the cluster's, and that version was a map version. A restored map starts at 1, so the new cluster could never have
revoked an old token by its subject.

| Option | Verdict |
|---|---|
| Start the restored map at a higher version | The high bits of a map version are the log generation, and version 1 marks a founder |
| Continue from the highest known revocation version | Misses tokens that were issued after the last record |
| Put the epoch number in the high bits | Epoch numbers of successive restores do not always rise |
| A *credential generation* in the map, in the high 16 bits of a token's version | Chosen. It is the earlier generation plus the epoch number, so two restores of one cluster differ too. |

## Certificates

A certificate names a machine id. With ids from 0 again, a removed machine 1 would have a valid certificate for the new machine 1, and a client that remembered the removal would
refuse the new one. Skipping only the removed ids would leave the survivors trusted: they cannot link, because the cluster id differs, but a client could take a surviving gateway for the restored cluster and
write to the old book. So the new ids start at 10,000 times the generation, and every lower id counts as removed. That needs no list, and also covers machines that were added after the last
record. The cost is that a machine's id is no longer its index in the host list.

## Replaced keys

A copy of the directory from before a key rotation would make the retired keys valid again. The archive records the public keys of tokens with the settings, and the restore refuses a directory whose oldest
key was the cluster's oldest once and is no longer trusted. A simpler rule, that the two sets must be equal, would refuse the right directory after a rotation that followed the last backup.

## Settings

They are taken from the restored revision and not from the newest record, because a wrong `fill_retention_ms` is one reason to restore. The public endpoint is not archived. It comes
only with the credentials, so that a rehearsal does not send its clients to the real balancer.

## Open

A cluster that was restored with kept credentials for a rehearsal issues tokens that the original accepts, and that the original can revoke only by id. The manual says to rehearse without the option.

## The rules in detail

This is the behaviour at commit `63c583f4`.

`production` is the lost cluster's directory, or a copy of it with `secrets/` and `bundle/`. The restored cluster accepts its tokens and has
its certificate authority, so clients keep their token files and `ca.pem`. It also keeps the [public endpoint and the TLS names](../docs/deployment.md#load-balancers)
unless you pass those options, and a key rotation that was in progress continues. If the archive has no settings, those of that directory apply.
The command refuses a copy from before a key rotation that the archive shows as finished.

| Source | Has |
|---|---|
| The archive | Every revocation up to the last backup, whatever its revision |
| The directory | Every revocation up to the last `token revoke`, `token create` or `cluster status` that ran with that copy |
| The old cluster's machines that still run and answer | Every revocation that they have received |

A revocation that none of them has is lost, so repeat any that you made through the API or another directory after the last backup.
Revoking a subject covers its tokens from both clusters.

**Every machine of the old cluster counts as removed.** The new machines get higher ids, which start at a multiple of 10,000 that the command
prints as `first_machine_id`. If that is 10000, the third host is machine 10002, with `restored/machine-10002` and `machine-10002.pem`. Nodes
refuse the certificates with lower ids, and so does a client once it has reached the restored cluster. You can reuse a host
with an empty data directory and the new bundle. A local cluster has no certificates, and keeps the ids from 0.

Running clients continue by themselves if one of their endpoints leads to the restored cluster. Their books download a new snapshot,
and a feed reports `REVISION_EXPIRED`. `backup --follow` exits, because the restored cluster needs a new location.
