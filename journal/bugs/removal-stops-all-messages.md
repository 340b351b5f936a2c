# Removing a sender stopped everyone's messages

**State:** fixed

**Found by:** A model-run outside test of permissions and messages.

**How it showed:** A tutor removed a student who was sending a file in pieces of 32 KiB. The others got no more messages, and all their sends ended in `timeout`. A tutor's reload under `needs_tutor` did the same.

**Cause:** Cancelled values draw no receipt, and filled each recipient's window. The empty outcome that should draw one waited for that window.

**Fix:** One such outcome at a time goes past the window.

**Test:** `TestCancelledMessagesDoNotKeepAWindowFull` and `TestAMessageReachesItsFirstAudienceAndNobodyElse` in `internal/control/message`.

**Cost:** None.

**What failed:** Letting every outcome past the window was ruled out by reasoning, since thousands would overflow a WebSocket's queue.
