# Tests that depended on timing

## Problem

CI rejected a commit that had passed the same script locally. The metrics test expected node counters, which a new leader lacks for
one health interval. Other tests normally use the shared cluster for longer than that before it starts. Alone, it failed 10 times of 10.

Retrying failed tests would also hide defects of the product, so we searched for the rest of this kind instead.

## Method

1. We ran each API test alone. Only that one failed.
2. We read every test that uses real processes or the real clock.
3. We confined the suites to two cores of a busy host, with 4 or 8 test threads. Once in every 5 s, two real-time processes
   occupied both cores for 0.1 to 1.2 s. That exceeds the election timeout, so leaders changed throughout.

## Findings

| Found by | Cause | Fix |
|---|---|---|
| Stalls, 1 of 2 runs | `cluster stop` sampled the sequencers once. During an election it recorded no evidence, and a start with one emptied machine then needed an operator, against the manual's promise. | Product: it waits up to 8 s |
| Stalls, 1 of 12 | `machine --initialize` took peers that were silent for 1.5 s for stopped ones. The old-disk rule kept that safe. `cluster restart` had the same timeout. | Product: both wait longer |
| Stalls, 1 of 4 | A proxy avoided the role driver's storage target for a whole step of 3 s | The test repeats the step until every target works |
| Stalls, 1 of 2 | The bench's recovery tests compared wall-clock intervals | They run in virtual time, with exact values |
| Reading | A new cluster could get the port of another's gateway while that was down. We estimated a few percent per CI run, and never saw it. | Product: the owner of a cluster reserves its ports |
| Reading | Three tests walked or copied directories in which running nodes create files | They rename, pause, or tolerate a removal |

Half of the findings were defects of the product. Reading had predicted only one of the four that stalls exposed.

After the last fix, six rounds of the cluster and API suites passed under the same stalls, and two each of the bench's, the promise check's and the Python tests.
That cannot exclude a race that fails one run in twenty.

## After the new write path

We repeated the suites on two or four cores of a host with 100 to 200 runnable processes. The API tests passed all 35 runs.

| Runs of the cluster tests | Cause | Fix |
|---|---|---|
| 1 of 2, on 32 cores | Two new clusters drew the same port before either had reserved it | Product: the allocation reserves it |
| 1 of 6 | `cluster add-machines` asked only once for the new map | Product: it asks for up to 30 s |
| 3 of 6 | The controller moved the job of a role driver's target that was briefly unhealthy | The driver sets a long health timeout |
| 2 of 6 | The driver's leader target did not win an election. By reading, the hosted sequencers' leases of 600 s refused it. | The driver expires them. The test also fixes the tick at 10 ms and the election timeout at 2 s. |
| 1 of 8 | The driver searched forever for an offer while all were in flight | It posts instead |
| 2 of 6 | After a restart, a backup held all history and needed no archive | The test waits until the history is archived again |
| 1 of 8 | A new leader had no report of a machine's disk yet | The test waits for the metric |
