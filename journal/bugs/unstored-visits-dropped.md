# A visit that was not yet stored was dropped, or hid the lesson before it

**State:** Fixed.

**Found by:** a model tester.

**How it showed:** a student returned from a break while the store had no quorum. A deletion or a removal then landed before the owner's write, and they were billed 8 s for 33. After everyone's outage, a read of attendance lacked the lesson before it. A first member who reloaded before their media connected was billed as estimated.

**To repeat it:**

- Cut every node from the store during a lesson. Have the student leave for 18 s, return for 25 s, and leave. Delete the room, remove the student or set `waiting`, and repeat that call while the store is mended. If the call comes 12 s after the mending, both visits are billed.
- Cut both members' links for 17 to 20 s, and read the attendance every 30 ms as they return. After an outage of under 7 s, every answer has the first visits.
- Join an empty room, and leave before media has connected. Join again a few seconds later, and hold the lesson. Without the first try, no visit is estimated.

**Cause:** `Observe` asked the present record whether the member had counted. A read left out the page that its own `Observe` had made. A join that was older than the owner's record passed for a takeover.

**Fix:** a relay keeps spans only while their member counts, so a new span always begins a visit. A read includes new pages. An unwatched time of under 3 s makes no estimate.

**Test:** `TestBillsMatchThePacketsThroughMovesOutagesAndBars` in `internal/control/lesson`, `TestAReadHasTheLessonBeforeOneThatIsNotStoredYet` and `TestAFirstJoinThatIsRepeatedIsNoEstimate` in `internal/store/room`.

**Cost:** none.

**What failed:** nothing was tried in vain.
