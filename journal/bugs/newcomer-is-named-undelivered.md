# After a failover, a send can fail for someone who came later

**State:** open. It came with [the fix that keeps earlier messages from newcomers](last-messages-reach-newcomers.md), which stays, since that leak was worse.

**Found by:** a model tester of that fix, in a round of chat, reloads and faults that version 0.5 passes.

**How it showed:** in two runs, two sends and then one of about 11,000 failed as `undelivered`, and named the tutor. They were to everyone. No message was lost or leaked.

**Cause:** by reading, and by the test below. A new owner knows only the latest time at which someone joined or reloaded at the old one, since a mirror or a stay may be late.
So it cannot rule out that they were there when a pending message was sent, however long before that was. It does not deliver it, and says so.

**Fix:** none tried. The owner knows the exact time, and could put it in its mirrors.

**Test:** `TestAfterAMoveNoSendFailsForOneWhoJoinedSecondsLater` in `internal/control/lesson` is expected to fail.
