# A stop of the cluster ended a visit as exact

**State:** Fixed. No release has it. Open if neither the owner nor a standby has a `data-dir`, where no fix is possible: with no store and no disk, a lesson that ran on and one that ended with the quorum leave the same bytes behind.

What remains is [an assumption](../assumptions.md#bills-once-every-copy-is-gone).

**Found by:** a model tester of fixes.

**How it showed:** the store lost its quorum just after a join. The lesson ran on for 30 s, and then every node was killed and started. The visit was billed as 0 s, with no mark. With the quorum lost 10 s later, 40 s were billed as an estimate of 12.

**Cause:** the time since [the last pulse](outage-billed-until-restart.md) counted as watched. If the room had been written within a second of that pulse, too little unwatched time was left for an estimate.

**Fix:** a stop only bounds the estimate, so the visit is marked. A relay that serves lessons without the store keeps [a pulse for each member](empty-room-billed-until-restart.md) on its own disk, and their stop begins after that.

**Test:** `TestNoSecondIsBilledTwiceOrUnheardAndNoneInASurvivingBookIsLost` in `internal/control/bills`. [Books](../books.md) have since replaced that fix: any of the lesson's relays that has a disk saves the visit.
`TestAVisitThatRanOnWithNoStoreAndNoDiskIsBilled` in `internal/store/room` is expected to fail.

**Cost:** a small file each 2 s in an outage. If the room's next owner has no such file, the rest is [a further visit](cut-off-time-is-not-billed.md), once the first owner or [a standby](absence-in-an-outage-is-billed.md) is back.

**What failed:** nothing was tried in vain.
