# Rooms with large records did not fail over

**State:** fixed. a952c4fe has it.

**Found by:** a model tester.

**How it showed:** a relay was killed whose rooms had 190 visits each. 14 of its 38 rooms did not move. With no fault, twelve such lessons that closed together stopped all of their relay's bills. After the fix, one run of that billed them all.

**To repeat it:** start three nodes, and put twelve rooms on one by giving it a region of its own. Connect three members to each, two of them with IDs of 63 characters. Send those two to the waiting room and admit them, 95 times. Give the rooms the same `closes`. After it, hold a short lesson on that relay. With 10 visits a room, every bill comes.

**Cause:** 25 rooms shared a transaction whatever their size, and each is written four times. etcd refuses over 1.5 MiB, which is a mean record of 16 KB.

**Fix:** a transaction ends at 1 MiB, and the other rooms go in the next.

**Test:** `TestRoomsWithLargeRecordsAreWrittenTogether` in `internal/store`.

**Cost:** such rooms wait for up to three more writes.

**What failed:** nothing.
