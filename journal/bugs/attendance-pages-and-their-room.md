# Pages of attendance were lost with a neighbour, or outlasted their room

**State:** fixed. a952c4fe has it.

**Found by:** two model testers.

**How it showed:** one damaged page kept all of a room's sound ones out of a backup. The deletion of a damaged room left its pages in the store. And a read of attendance that crossed a deletion got 500.

**To repeat it:**

- Hold two lessons in a room. Read its attendance in a loop at three nodes, and delete the room.
- On an external etcd, hold five lessons of two in one room. Flip a bit in the first lesson's key under `brightrelay/attendance/`. Back up, delete the room, and restore.
- On an external etcd, hold five lessons in one room, and wait until it has no owner. Flip a bit in its record. Run `rooms delete`, and list `brightrelay/attendance/`.

**Cause:** the reader stopped at the first page that was bad or missing, and called that damage. The stand-in for a damaged record had no count of pages.

**Fix:** the reader returns the sound pages with its error, and checks that the room still exists before it blames the store. A damaged room's pages go when it is closed.

**Test:** `TestADamagedPageCostsOnlyItselfAndNoPageOutlastsADamagedRoom` in `internal/store`.

**Cost:** none.

**What failed:** nothing.
