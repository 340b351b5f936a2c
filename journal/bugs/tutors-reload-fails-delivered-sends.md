# On a lossy link, a tutor's reload failed sends that had arrived

**State:** fixed. No release has it. A recipient of version 0.5 lists nothing in its receipts, so sends to it can still fail that way.

**Found by:** a model tester, as the cost of [the fix for lost messages](tutors-reload-leaves-a-hole.md).

**How it showed:** a student sent 40 messages a second to another who lost 25% of packets. In 24 reloads of the tutor, 13 sends failed as `undelivered`, and the student had 11 of those. With the fix, 4 failed, and the student had none of them.

**Cause:** a repaired loss hands the client several values at once, and it confirmed only the last. Of cancelled values, a receipt proves only the one that it names.

**Fix:** a receipt lists every value that came whole since the one before. Older relays read only its first number.

**Test:** `TestOnlyTheMessageThatASuspensionHasLostFails` in `internal/control/message`, and "a receipt lists each value that has come whole from one relay, the last first" in `web/test/messages.test.js`.

**Cost:** up to three bytes for each value that shares a receipt. A message that a later one has truly overtaken still fails, since it could only arrive out of order.

**What failed:** on paper, naming each delivery's predecessor, so that a client drops what follows a hole. That field must come last for older clients, and a cancellation can cut off just that. The relay would then trust a client that had checked nothing.
