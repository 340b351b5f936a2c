# A share came back after a wait that its page had missed

**State:** fixed.

**Found by:** a model tester, with real browsers and unchanged nodes.

**How it showed:** a student's link was down for 6 s, in which the tutor sent them back and let them in again. Their screen and its sound then returned by themselves.

**Cause:** only a roster with `waiting` ended a share. Locks have counts, and waits had none.

**Fix:** a return to the waiting room raises the count of the screen's denials. The relay then blocks the screen until its client has switched it off.

**Cost:** the Go client's share now ends at a `SendBack` too. A node of 0.7 does not raise the count, so the SDK still heeds `waiting` itself.

**Test:** `TestAReturnToTheWaitingRoomCountsAsADenialOfTheScreenAlone` in `internal/store/room`, and `web/test/wishes.test.js`.
