# The audit saw a `replaced` with no later device in its record

**State:** open. It may be a mistake in the judge.

**Found by:** the audit.

**How it showed:** seed 770114 on 6ea0cf3 failed, and in one replay `admitted` failed: room0/m1 was sent away with `replaced`. Neither record was kept. Ten more replays, with records, did not show it.

**Cause:** not traced. In the records that were read, that member starts a second device about 3 s after the first, on a lossy link, and a relay is killed while it dials. The audit excuses the younger of such a pair, so the one that was sent away was probably the older, which is right. It knows of a later device only if that gets a connection. [The memory of absent devices](replaced-device-returns.md) is new, and is not ruled out.

**Fix:** none.

**Test:** none.

**Cost:** none.

**What failed:** nothing was tried.
