# The promise check of release 0.3.0

## The question for real machines

The check [failed on real machines](promise-check.md#two-clusters-of-real-machines) at `821e3bb`: with several storage groups, `accept-surviving-disks` refused after a power loss that also took all sequencers'
logs. A local run only emulates the loss of unsynced writes, inside the product's own storage layer. So does the cluster keep every promise, and resume, if the kernel really drops them, on both paths and during an upgrade?
The smallest cluster that gives each role of the wide path its own machines, with two storage groups, has 36 one-core servers.
