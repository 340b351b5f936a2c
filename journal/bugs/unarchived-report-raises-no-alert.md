# No alert fired while the archive took no report

**State:** fixed.

**Found by:** a model tester of the operator's tools, in Prometheus.

**How it showed:** with a read-only archive, a relay that ended one or two lessons in half an hour never raised `ReportsNotKept`. Their reports stayed on one disk.

**Cause:** the alert needs over two failed writes in 30 minutes. A part that went to the disk counted once, and its later uploads not at all.

**Fix:** a sweep's failed upload counts too, and is repeated every 30 s.

**Test:** `TestOneReportThatTheArchiveRefusesCountsUntilItIsThere` in `internal/egress/report`.

**Cost:** on a quiet relay the alert can wait up to ten minutes for the first sweep.

**What failed:** counting only the sweeps took about 20 minutes.
