# A check of upgrades and deployment

Somebody who wrote none of this code followed the manual through upgrades, restarts, restores and load balancers, and made the usual mistakes. No acknowledged write was lost,
and no answer was wrong. Three defects were fixed, and one gap in the manual.

## Method

The builds were commit `6f93f991`, that commit with [the example patch](cluster-version.md#results), and the release `af3ef0f`. Each cluster had six hosts in network namespaces, with TLS.
A script posted offers through HTTP to random gateways, and retried with the same id. After each step it looked up every acknowledged offer, and repeated ten requests to compare their results.
In the rows marked *, `folkring bench --scale 0.02 --shared-clients` also ran, and its history check found no violation.

The machine had 32 cores and a load average of up to 200. So these runs say nothing about latency or gaps, and while that load was highest, requests were refused as overloaded or timed out.

| Scenario | Result |
|---|---|
| * A canary, an upgrade, a rollback with a setting that only the new build knows, an upgrade and the finalization | As documented |
| * Finalizing with old machines or a stopped one; afterwards the old binary on its disk and on an empty one, the old command line and the old `backup --follow` | Each is refused with the reason. Client commands work with `--endpoint`. |
| * In the mixed state on stripes: SIGKILL of all machines, an emptied machine of each build, and a backup of each build restored by each | All recover. Both builds restore the state hash of the backup. |
| * SIGKILL of all machines 50 and 150 ms after the start of `finalize-upgrade` | The old build accepts every disk after the first. It refuses all after the second, and the new one completes the finalization. |
| A machine hangs during the finalization, and then another one or all are killed | The attempt fails after about 17 s, and a rollback works. A machine that was killed meanwhile must run the new build once, as its error says. |
| Adding and removing a machine, and `--initialize` on a replaced disk, before the finalization; a key rotation in the mixed state; a local cluster | As documented |
| The upgrade from `af3ef0f` with 120,000 offers and a revocation, then to the second build | The offers and the revocation are kept. See the first defect. |
| * `restore --keep-credentials` from an old copy of the directory, on three reused hosts and beside two surviving machines | Old tokens, `ca.pem` and the settings work. Five revoked tokens stay revoked, of which one was revoked after the last backup. A surviving gateway refuses reads. An old data directory is refused. |
| A restored cluster started without any `machine-N` directory | It refuses writes, and an export gets no answer in 20 s. It never serves an empty book. |
| * `cluster restart`, also after SIGINT and SIGKILL of the command and with a machine down; SIGTERM of each machine | As documented. The HTTP client saw no error during the SIGTERMs. |
| * Replacing all six disks, each as soon as `--check-ready` passed on the last | Nothing is lost. `/readyz` gives 503 with the reason until then. |
| A declared first start, then all volumes removed, then returned | The machines wait, `cluster bootstrap` changes nothing, and the data returns. |
| * Adding nginx to a running cluster, then haproxy, with a restart, a killed machine and, behind haproxy, an upgrade | The Rust client connects only to the balancer. The HTTP client saw no error. |

## Defects

1. **One upgraded machine beside release 0.2.0 made the status wrong.** The cluster served, but the new `cluster status` printed `unavailable`, exited with 0 and advised `--initialize`.
   It named the earlier release only if no node at all answered. Now it does so if more nodes close the connection without a hello than answer, and no leader is among the latter.
2. **`cluster restart` returned before the status agreed.** For about a second, the status said `machines down`, or after a complete rollback that two machines were still upgraded. The restart asks the
   nodes, and the status asks the leader. The command now waits until the leader's reports match the machines' own. A fixed delay would have been simpler, but reports pass through relays, and a new leader starts without any.
3. **Every TLS handshake used P-384.** Without `--shared-clients`, the first two runs cleared almost nothing while the servers were idle. We first blamed the loaded machine, but the release passed beside it, and a
   profile showed the curve. [Library assumptions](library-assumptions.md#the-certificates-curve) has the fix and its numbers. The release has the same cost, but opened its connections more gradually; we did not find out why.
4. **The manual omitted a step of the way back.** After a finalization, the old binary refuses `restore --keep-credentials`. The new binary restores the old archive, and the old one then runs that cluster.

## Left as it is

- While a machine waits for `cluster bootstrap`, `--check-ready` says only `no node answers`, and the status says `machines down`.
- The replicas of a restored cluster without its files say `copying slots from another replica`, and nothing names the missing directories.
- If a restored cluster reuses hosts and credentials, a client command with the lost cluster's directory acts on the restored one, while `cluster status` with that directory says `unavailable`.
- With a failed balancer, the error of a command does not mention that `--endpoint` bypasses it.
- In the mixed state, the old build's `finalize-upgrade` can succeed with `The cluster already has version 1.` It fails once all machines are upgraded.

## Not tried

The Python client, S3, a history archive, systemd, containers and Kubernetes, DNS names, network partitions, the loss of unsynced writes, more than seven hosts, and the base load.
