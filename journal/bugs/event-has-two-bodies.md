# In an upgrade, an event was repeated with another body

**State:** fixed. No release has it.

**Found by:** a model tester of fixes, in a cluster that was mixed with a952c4fe.

**How it showed:** two copies of a `report.ready` had one ID, and only one had `&lesson=true` in its path. By reading, two copies of a bill could list a member's visits in different orders.

**Cause:** two fixes changed how a node renders a stored event. Any node may repeat one.

**Fix:** both choices are made when the event is stored, and rendering is as in a952c4fe. The path selects the lesson from cluster version 3.

**Test:** `TestAReportIsOfItsLessonAndABillKeepsItsOrder` in `internal/egress/events`.

**Cost:** until the version is raised, the path [can show the next lesson too](report-shows-next-lesson.md), as it did.

**What failed:** on paper, asking for the cluster's version when rendering. A repeat after the rise would still differ.
