# A lesson was recorded as part of the take before it

**State:** fixed.

**Found by:** a model tester of the fixes to recordings.

**How it showed:** a room's only member was removed, and another joined 12 s later. Two lessons had one `recording.ready`.

**Cause:** a recorder stays in an empty room for 15 s, and the relay forgot after 10 s which take it had come for. A room's new owner never knew.

**Fix:** recorders report which takes they are in a lesson for. A relay offers a lesson again if that is an earlier one.

**Test:** `TestARelayOffersALessonWhoseRecorderIsThereForAnEarlierTake` and `TestARecorderTellsWhichTakeItIsInTheLessonFor` in `internal/egress/recording`. `TestATakeIsOverrunOnlyWhileItsRoomIsRecordedAsAnEarlierOne` in `internal/control/recorders`.

**Cost:** none.

**What failed:** a longer memory would not have covered a new owner. The first fix still merged takes while every recorder was at its `--max-lessons`, since a full one asks for no lessons. The one that has stayed now gets the next take beyond its limit.
