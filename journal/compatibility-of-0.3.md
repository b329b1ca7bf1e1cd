# The data and programs of earlier releases, with 0.3.0

**Problem.** Release 0.3.0 promises that the clusters and backups of 0.1.0 (`40315b4`), 0.2.0 (`4081e11`) and `af3ef0f` open whole, and that the programs of
`af3ef0f` keep working. The evidence was the stored fixtures, which have a few hundred writes each, and `tools/check_upgrade.py`, which stops the cluster cleanly.
No old client library had run against a new cluster, and no check had used old certificates or a bundle on several hosts.

## Method

`scripts/check-compatibility NEW DIRECTORY` runs everything below. It takes 7 to 13 minutes on a busy machine with the old binaries at hand, so it is not part of CI.

| Option for an oracle | Judgement |
|---|---|
| Larger fixtures | They stay in the repository for good, and each covers one crash. |
| The old `bench` with its checker, across the upgrade | It checks only what its feed and final snapshot show, and no backup or archive. |
| **Each release opens its own copy of the same files** | It needs no model, and compares every field that the old release returned. |
| New programs written from the old manual | Their author knows the new behaviour. |
| **The old release's own tests, with the new binary** | They were written before the changes, and they run the old manual's examples. |

**Stored data** (`tools/check_stored_data.py`). The old release runs 2% of the base load with `backup --follow`, beside four writers that record their results. It then
stops cleanly or loses its unsynced writes, both under load. The check compares the offers, fills and receipts of both releases, for the cluster and for the restored
backup. It repeats each recorded write, and tests a valid and two revoked tokens. Then it finalizes, restarts, and does all that again. Closed offers are compared if
they have a fill or were seen open. With a history archive, the load continues until every replica has deleted local history.

**Programs** (`tools/check_old_programs.py`). The old API tests are compiled with the old stubs and the old Rust client, and only the crates that start the cluster are new.
The old Python tests run with the old package and with the new one.

## Results

The whole script passed against release builds of `b08eca48`, and of `b5c5b670`, which has the release's server code. The figures cover both runs.

| Old release | Clean stop, power loss | The same with a history archive | Five hosts with TLS | Old files and commands |
|---|---|---|---|---|
| 0.1.0 | Equal | It has none | Passed | Passed |
| 0.2.0 | Equal | Equal | Passed | Passed |
| `af3ef0f` | Equal | Equal | Passed | Passed |

Each of the ten cases had about 125,000 offers, 13,000 to 25,000 fills and 150 to 390 repeated writes. After every power loss, both releases reached the same revision.
A local `cluster restart` across the upgrade paused writes for 0.2 to 0.8 s, with 30,000 offers and 10,000 loops.

| Tests of `af3ef0f` | Passed |
|---|---|
| API tests: HTTP, curl, gRPC stubs and the Rust client | 81 of 86; the 8 that need a browser did not run |
| Python tests and the manual's examples, with the old package | 39 of 39 |
| The same with the new package | 39 of 39 |
| Checks of the manual's statements | 34 of 34 |

Single further runs against `63c583f4` passed too: the four cases of 0.2.0 on 14 machines, and a power loss of clusters that 0.2.0 and `af3ef0f` had first restored
from a backup, or had recovered from the loss of all sequencers' logs.

## What differs for old programs

No data was lost, and no server code had to change. Two differences were missing from the changelog, and are now its first upgrade steps.

1. **New fields.** Three old tests require that a fill has no further field. A strict JSON decoder, such as that of the old `folkring-api`, would refuse the neighbours in the same way.
2. **New reasons.** No old test provokes one, so this was found by halting the market by hand. The old Python package and the old command line convert each result
   through JSON, and fail with `INVALID_ARGUMENT: Invalid variant 26` instead of reporting `REFUSED`. In a `write_batch` with one suspended member, the other write
   committed, and the caller got only that error. Repeating the same objects is safe. A gateway could send old clients an old reason, but it cannot recognize them
   without a new header, and it would then hide the true reason from every hand-written gRPC client. Controls are an operator's choice, so the step is to upgrade the clients
   first. `EXPIRY_UNCONFIRMED` is not a choice, but needs a jump of the clocks or an hour of downtime.

Two more old tests fail for reasons that no program sees: one compares the text of an error, and one fills the feed's ring with equal wants, which now compress.

## The packages

`scripts/check-install` failed at first, because `scripts/release` had begun to call `cut`, which the check's minimal `PATH` lacks. CI does not run that check. Without `cut` it passed
on `12652a21`: the demo ran from a new clone, and the archive, `cargo install` and the wheel each cleared a loop. It ran without `--with-tests`.

## Mistakes of the check

- The first comparison of a backup with its cluster reported a lost offer. The cluster had cancelled it after the backup's end, and the check had not looked up its id.
- Two restores of one backup have different revisions, because each starts an epoch. They are compared at the backup's revision.
- With a retention of 5 s, the old release's own paged download expired on the busy machine.
- `check_upgrade.py` no longer passed with 0.1.0, whose command line finds no gateways in an upgraded directory. The changelog said so, but nobody had run the tool since.

## Not tested

Archives in a bucket, books above 130,000 offers, hosts on separate machines, and the client libraries of 0.1.0 and 0.2.0, of which only the command lines ran.
The old Rust client used TLS only as part of the old command line.
