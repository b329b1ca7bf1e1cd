# A damaged manifest gave a wrong restore

**Found by** the operator tester (a model), as a lead. With a changed `revision` in `earlier_segments`, a restore skipped log for those slots and
succeeded. A lower `revision` in `end.json` hid the loss of the archive's last objects.

**Cause.** These objects had no checksum, and a manifest's `state_hash` covers only the parts, before any log is applied.

**Fix.** Both have a `checksum` field, and a mismatch counts as damage. Objects without the field are still read, and earlier releases ignore it.

**Cost.** The objects that earlier releases wrote remain unchecked.

**Tests.** `no_bit_flip_changes_a_decoded_manifest`, `changed_end_record_does_not_hide_the_loss_of_the_last_snapshot`, and the end of
`snapshot_outlasts_max_pin_and_restores_every_offer_and_receipt`.
