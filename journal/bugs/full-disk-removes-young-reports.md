# Reports can go before `report-days` have passed

**State:** A limit, stated as an assumption.

**Found by:** a model that listed the manual's promises.

**How it showed:** the manual says that every report is kept for 30 days. With no archive, the oldest go once a node passes `report-disk-mb` and no others have space for them. With no data directory either, they go with the process. The alert `ReportsNotKept` fires for the former.

**Cause:** reports share their disk with the store, which must not run out of space.

**Fix:** none. With nowhere to put a report, either an old or a new one is lost. An archive has no such bound.
No fix is possible: lessons can always make more reports in `report-days` than a fixed space holds. The other ways out are worse. Filling the disk stops the store, and refusing lessons costs more than their reports.

**Test:** one that was expected to fail, until the change below.

**How it ended.** The disk keeps an empty note of each day that it removes, and reports name those in `missing`. `TestAReportNamesTheDaysThatAFullDiskHasRemoved` replaces the test that was expected to fail.
