# The cache ignored a version-1 control group

**Cause.** For version 1, only the limit at the root of `/sys/fs/cgroup/memory` was read. That is the process's own group inside a container, but not under systemd or a batch scheduler.

**Fix.** The mount table and `/proc/self/cgroup` give the group's directory for both versions, and the lowest limit of it and its ancestors counts.

Thread counts already come from `available_parallelism`, which follows the CPU quota of both versions. Pinning did not: it counted the affinity mask, so containers with a quota of two cores on a
large host all pinned their nodes to the same cores. It now uses the lower count.

**Tests.** `memory_limits_are_those_of_the_own_control_group_and_its_ancestors` and `cpu_quota_limits_the_cores_that_count_for_pinning`. Neither creates a control group.
