# A first start that may stay in a manifest

## The problem

`machine --initialize` tells an empty sequencer that it has lost nothing. In a manifest it runs again for every empty volume. If all volumes are lost, the machines then form an empty cluster with the
old identity, and acknowledge writes as if nothing had happened.

With the same manifest, the same Secret and empty volumes, a machine has the same inputs in both cases. So the evidence has to be outside the machines.

## Options

| Option | Why not |
|---|---|
| A deadline in the manifest | Unsafe until the deadline, and useless if the first start is late |
| A second, small volume for each pod | It is lost together with the first |
| A Job that runs once | It runs again when it is deleted and the manifest is applied |
| A command that erases and restarts running, empty machines | It would need no flag, but it puts the deletion of a log behind a network message |
| A record in the operator's directory, and machines that wait | Chosen. That directory has the keys, so without it there is only a cluster with another identity. |

The command records a random id of each waiting volume before it permits any. A crash between the permission and the record of the first leader therefore cannot permit a second set of volumes. Once it has seen
a leader it permits nothing, which also covers a snapshot of a volume that was taken while it waited.

A waiting machine starts as a replacement when another one has a leader, a later revision or a later map. The leader is needed as evidence, because an idle cluster has neither of the others.
"Any node answers" would be wrong: it would turn the slower founders of a first start into replacements.

The machines first listened on the port of their first node. Commands take two nodes that close a connection without a hello for an earlier release, so the waiting machines exited with that error. They now use the last reserved port.

## Kubernetes

One StatefulSet for each zone would fix the failure domains in the manifest, but Kubernetes updates StatefulSets concurrently, and a disruption budget does not limit updates. So there is one, and the operator reads the
zones from the scheduled pods. A Service with a virtual address would also select machines without a gateway, so clients start from the headless one.

No container engine was available. `tools/kubernetes_check` runs the files' commands with bubblewrap, in under a minute. A real API server, scheduler and controller manager of
Kubernetes 1.34, with seven nodes that existed only as objects, placed three pods and then six evenly in three zones, and refused a second eviction.

## The rules in detail

This is the behaviour at commit `63c583f4`.

On a replacement disk, `--initialize` changes nothing as long as another sequencer answers. If none answers, the cluster treats the empty disk as an older copy, which is safe for only one sequencer at a time. A new cluster
waits for three of three sequencers, or four of five, because fewer cannot rule out that one of them was initialized twice.

With `--await-bootstrap`:

| What it finds | What it does |
|---|---|
| `cluster bootstrap` permits its volume | Starts as part of a new cluster |
| Another machine has a leader or data | Starts as a replacement, which catches up before it votes or answers |
| Neither | Keeps waiting, and is not ready |

`cluster bootstrap` waits until all those machines run. It records their volumes in the directory's `bootstrap.json`, permits only these,
and returns when the cluster has a leader. It can be repeated after an interruption, and does nothing once the cluster has started. So if every machine loses its
volume, they all wait until you bring the volumes back or [restore a backup](../docs/backup.md). They never form an empty cluster.

[`tools/kubernetes_check`](../tools/kubernetes_check) validates the manifest against the schema of Kubernetes 1.37. It reads the commands, variables, users, mounts and
probes from the two files, and runs each pod in Linux namespaces of its own, with a read-only root. It covers the first start, a rolling replacement that waits for the probe,
new IP addresses, empty volumes, added machines, the loss of all volumes, and a restore.

The manifest was also applied once to a real control plane of Kubernetes 1.34, whose nodes had no kubelet. That covered the `restricted` Pod Security level, the spread over zones,
the disruption budget, `list_hosts` and the Secret's creation. No container engine or kubelet has run these files. So the image's build, `kubectl exec`, the cluster's DNS, zonal volumes,
resource limits and the seccomp profile are untested.
