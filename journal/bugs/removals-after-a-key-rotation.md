# A key rotation made clients forget removed machines

**Found by** a model that read the code, and reproduced in a unit test.

**Cause.** A client forgets the [removed machines](removed-machine-certificates.md) when its CA file has none of the previous authorities, because the ids then
belong to another cluster. It compared whole certificates, and `rotate-keys finish` issues a new root certificate for the same key. Until its next list of gateways, a running
client then accepted a machine that had been removed after `rotate-keys activate`.

**Fix.** The client compares the authorities' public keys. This has no cost.

**Test:** `removals_outlast_a_reissued_root_certificate_but_not_its_key`.
