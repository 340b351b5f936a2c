# No alert fired while the archive took no report

**State:** fixed.

**Found by:** a model tester of the operator's tools, in Prometheus.

**How it showed:** with a read-only archive, a relay that ended one or two lessons in half an hour never raised `ReportsNotKept`. Their reports stayed on one disk.

**Cause:** the alert needs over two failed writes in 30 minutes. A part that went to the disk counted once, and its later uploads not at all.

**Fix:** each sweep whose upload fails counts too. There are three in that time.

**Test:** `TestOneReportThatTheArchiveRefusesCountsUntilItIsThere` in `internal/egress/report`.

**Cost:** on a quiet relay the alert takes about 20 minutes.

**What failed:** nothing.
