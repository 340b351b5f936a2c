# `recording.ready` never came

**State:** fixed.

**Found by:** model-run outside tests of recordings and of the connectors.

**How it showed:** in four ways: the relay that the recorder was given had died; the recorder restarted in an outage; the bucket had Object Lock; and two lessons lay around an outage.

**Cause:** announcements went only to the named relay. The mark was retried in memory. It was settled only by deleting its versions. One event covered all of a room's marks.

**Fix:** each [take](../recording.md#takes) has its own mark and event, through any relay that answers. Whoever uploads a file makes its mark first, from the folder's name. A mark that cannot be deleted is hidden.

**Test:** `TestRecordingsMatchAModelThroughFaults`, `TestARecorderOutlivesTheRelayAndTheKeyThatItWasGiven` and `TestALessonThatSpansAnUpgradeHasOneEvent` in `internal/egress/recording`.

**Cost:** one more key in the write that ends a take. Two lessons get two events only from cluster version 3 on.

**What failed:** nothing.
