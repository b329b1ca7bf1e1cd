# One fast clock slowed a mass expiry

**Found by** the expiry tester (a model).

**Symptom.** With one machine's clock ten minutes fast, a shard closed 700 offers per second where 4,000 are promised.

**Cause.** A replica reported the offers that were due by its wall clock, and took half of each notice from the latest of them. The certifier rightly left
those open. They filled the window of unacknowledged notices, which then timed out and shrank to an eighth.

**Fix.** A replica uses the time of its last log entry, plus the monotonic time since it applied that entry. The log time alone would not do, because an idle log has
only one entry per second.

**Cost.** A notice is later by the delay of the log, normally a few milliseconds.

**Test.** `wrong_clock_of_the_reporting_replica_neither_slows_a_mass_expiry_nor_reports_later_offers`
