# A member whose session ended before the quorum was lost cannot return until it is back

**State:** open. It was found after the round's last change of code, and no fix was tried.

**Found by:** a model tester, on real processes, in [the last check](../last-check-of-the-promises.md).

**How it showed:** a student's link was down for 14 s, and the store lost its quorum 12 s into that. Every node then refused them as `unavailable` until it was back, 11 s after their link.
Of the tutor's messages in that time, 45 failed as `undelivered`. The next 13 skipped the student, who had been cut off for 20 s. The bill was right.
The manual says that [someone who was in a lesson can return after an outage](../../docs/backups.md#the-quorum-is-lost).

**How often:** 14 of 14 students in two runs, where the relay's end of the socket was closed as their link failed. The quorum went 7 to 13 s later.
None of 21 stayed out if the socket stayed open, and none of seven if the quorum stayed. Why the socket closed in the first case was not traced.

**Cause:** a session ends after 3 s with no socket and no packet. The owner takes its client off the list once the store next answers. Without the store, [only a listed client is let in](../return-without-the-store.md).
[The earlier fix](early-outage-cannot-return.md) covers only a session that ends after the store's last answer.

**Fix:** none. Keeping such a client listed for 15 s would cover short outages. But if its owner crashed in that time, the room's changes would stay pending.

**Test:** `TestOneWhoseSessionEndedSecondsBeforeTheQuorumWentCanReturn` in `internal/control/lesson` is expected to fail.
