# Up to 15 s of late time were lost after a change of hours

**State:** fixed.

**Found by:** the seeded model of bills, in 2 of 1,500 seeds.

**How it showed:** a relay was cut off with its class. The backend set the room to open a few seconds later, and the class went on. The further bill lacked 15 s from the change, though the room was open for most of them.

**Cause:** late time leaves out the time from a visit's `Cut` to its `Back`, or 15 s. Only a change set `Back`, and a room opens by the clock.

**Fix:** the change that shuts a room for under 15 s sets `Back` to its opening.

**Cost:** none.

**Test:** `TestLateTimeCountsAgainOnceARoomOpens` in `internal/store/room`.
