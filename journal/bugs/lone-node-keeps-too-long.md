# A lone node keeps recordings and reports too long

**State:** fixed for a stop of the node, and for any machine whose clock a time service keeps. Open for the time that another machine was off.

**Found by:** a model that reviewed the fix of [a wrong clock that ran alone](lone-clock-is-trusted.md), which caused it.

**How it showed:** by reading. A cluster of one kept both past `--keep-days` and `report-days`, by the time for which it had been stopped. One that ran eight hours a day kept reports for 90 days, not 30.

**Cause:** it deleted by the store's running time, since a stop looks like a clock that was set forward.

**Fix:** the kernel has two other witnesses. Its uptime cannot be set, so a stop within one boot now counts. And it says whether a time service keeps its clock, which setting it by hand ends. That counts as a second clock.
The systemd unit [must allow that question](service-may-not-ask-about-the-clock.md).

**Test:** `TestALoneNodesStopCountsWhileItsMachineRuns` in `internal/store`, and `TestUptimeAdvancesAndNoTimeServiceConfirmsAWrongTime`.
`TestALoneNodeWithNoTimeServiceDeletesOnTimeAfterItsMachineWasOff` is expected to fail. On a real node that was stopped for 60 s, the time to delete by lagged 1.6 s. The test machine has no time service, so no run has had one.

**Cost:** a wrong time server now decides for a lone node, as it does for a cluster. A stop counts from about a minute after the start.

**What cannot be fixed:** after a boot with no time service, a day that has passed and a clock that is a day ahead leave the same disk and the same readings. Deleting early cannot be undone, so the node waits.

**How it ended.** What stays open is now [an assumption](../assumptions.md#a-lone-node-that-was-switched-off) of the promises, and no longer a known issue.
