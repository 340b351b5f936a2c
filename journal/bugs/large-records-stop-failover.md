# Rooms with large records did not fail over

**State:** fixed. a952c4fe has it.

**Found by:** a model tester.

**How it showed:** a relay was killed whose rooms had 190 visits each. 14 of its 38 rooms did not move.

**Cause:** 25 rooms shared a transaction whatever their size, and each is written four times. etcd refuses over 1.5 MiB, which is a mean record of 16 KB.

**Fix:** a transaction ends at 1 MiB, and the other rooms go in the next.

**Test:** `TestRoomsWithLargeRecordsAreWrittenTogether` in `internal/store`.

**Cost:** such rooms wait for up to three more writes.

**What failed:** nothing.
