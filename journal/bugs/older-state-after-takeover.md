# After a takeover, someone who had unmuted was never heard again

**State:** fixed

**Found by:** A model-run outside test of the clients.

**How it showed:** A student muted and unmuted within 300 ms, on a way to the owner that took 400 ms, and the owner died between the two words. The new owner took her for muted, and forwarded nothing (3 of 3).

**Cause:** On a standby the word that arrived last holds, so the owner's late copy of the mute beat the unmute on the standby's own socket. No client repeats itself. Views had the same hole. So had an owner that lost its `welcome`, and passed on its guess of an empty state: a share was then gone for good.

**Fix:** A `switched` shows that its socket has brought all that was sent on it, so that socket's last state and views hold again. A dead socket is replaced, and the client says all anew.

**Test:** `TestAnOlderReportThatReachedTheOwnerLateDoesNotOutlastTheTakeover` in `internal/control/lesson`.

**Cost:** In that case the track comes back one round trip after the takeover.

**What failed:** Having clients repeat themselves to a new owner was considered. It would not have helped those that are released.
