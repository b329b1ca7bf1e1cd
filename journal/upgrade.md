# Upgrade from release 0.1.0

**Problem.** The new code read the old files, but nobody had run the two releases together. The old command line could not decode a
new `bundle/map`. By reading the code, there were three more faults. The old `backup` decodes every record, and aborts on a new
kind. The old supervisor ignores a saved map that it cannot decode, and its nodes would take converted files for damaged ones. And
`cluster restart` waited five minutes for nodes that refuse its wire version.

## The map file

| Option | Judgement |
|---|---|
| Append the extension as a second frame | The old reader decodes every complete frame, and fails. |
| Write the whole map in format 2 too | Old clients work, but so does the old supervisor. |
| Only raise the version of record files | During the history's conversion, the checkpoint still has version 2 and some of its runs are gone. |
| **Move the map to `map-3`, and keep only the gateways in `map`** | Old clients find the gateways. In a data directory the file names another cluster, which the old supervisor refuses before it opens anything. |

Record files have version 3 as well. The old supervisor's message names the nil cluster id rather than a version, and the old
`cluster status` says "unavailable", so the manual tells the operator to use the new binary. The location of the history archive
moved into `settings`, because the old command line refuses any other unknown field of `cluster.json`.

## Backups by the old command line

Converting history back to format 2 would need a second encoder of every table, and that format cannot refer to archived history.
Instead the gateway wraps each new record in an old one, which the old command counts and copies. The new `restore` unwraps it. The
old `restore` fails on it before it creates a cluster, but without a useful message, because the old command writes `archive.json`
itself. An existing archive keeps version 2, so that its earlier snapshots remain a way back.

## Restart

A local supervisor states its wire version in `processes.json`, and `cluster restart` stops and starts all machines if one differs.
Remote supervisors can only be reached through the old protocol, which is not kept, so the command prints the steps.

`python3 -m tools.check_upgrade OLD NEW --offers N` gives the longest time between two acknowledged posts. These are release builds
with three local machines, on a host with a load average near 100, so they are noisy.

| Open offers | Cleared loops | Pause |
|---|---|---|
| 30,000 | 10,000 | 0.7, 0.4 and 0.3 s |
| 600,000 | 200,000 | 1.7 s (one run) |

The conversion reads the whole history, so a long one takes longer; that was not measured. The manual steps took 1.6 s for three
hosts on loopback addresses with one offer.

## Evidence

- `tools/generate_fixture.py` stored 0.1.0 after a clean stop, a power loss under load and a power loss during a slot move. The test
  compares results, offers, fills, receipts from a saved position, tokens and revocations, and restores each backup. Another test
  kills all machines ten times during the migration.
- The Python tests of 0.1.0, which run its manual's examples, pass with its wheel and its command line against new servers, with
  the new binary for `cluster` and `restore`. That is 18 tests; the demo starts its own servers and was omitted. The `curl`
  examples of its API page run too.
- I first took a slot move that never ended for a migration bug. It ended once the test no longer raised `revision_retention_ms` to an
  hour.
