# A lost welcome stopped a share at a takeover

**State:** fixed

**Found by:** The browser test of a takeover with no signalling, which failed in one run of four.

**How it showed:** The screen stood still for good after the takeover, while the camera moved.

**Cause:** Two new rules met. A relay takes a welcome with no `state` behind it for an empty state, also at a takeover, and [forwards no track that is off](relay-forwards-what-is-off.md). The client's dial had reached the standby, and its welcome had been lost. We read this from the code and from the test's stalled socket, and did not trace the failed run. The same silence showed a muted member as unmuted.

**Fix:** The SDK has the feature `says_all`, so its silence changes nothing. For other clients, silence empties the roster's state as before, but does not stop a screen's packets.

**Test:** `TestWhatAClientLeavesOutOnItsNewChannelIsEmpty` in `internal/control/lesson`, for `says_all`, and `web/test/tracks.test.js`. No test holds the rule for other clients' screens.

**Cost:** One more name in `features`, which earlier relays ignore.

**What failed:** Nothing.
