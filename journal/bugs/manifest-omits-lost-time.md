# A manifest left out lost time, and listed a pause as lost

**State:** fixed.

**Found by:** a model-run outside test of recordings, and a model tester for the deleted room.

**How it showed:** a recorder died 6 s into 40, and 300 ms were listed as lost. Ten seconds of `record: false` had the cause `recorder`.

**Cause:** a recording ended with its last file, and nothing stored said when there had been something to record.

**Fix:** the store keeps each take's end for up to a week, whatever becomes of the room. The announcer copies it into the archive. Time between takes is `absent`.

**Test:** `TestAManifestListsATakesUnrecordedTimeAsLostAndAPauseAsNot` in `internal/egress/recording`. `TestATakesEndOutlivesTheNextTakeAndTheRoom` in `internal/control/api`.

**Cost:** it needs cluster version 3.

**What failed:** a take that no recorder ever joined leaves nothing in the archive, so only the alert tells of it.
