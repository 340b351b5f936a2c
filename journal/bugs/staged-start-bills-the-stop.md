# A start in stages billed the time for which the cluster was down

**State:** fixed.

**Found by:** a model tester, on real processes.

**How it showed:** the whole cluster stopped in a lesson. The store's nodes started first, and the room's relays later. A visit of 11 s was billed as an estimate of 74 s after a minute down, and of 198 s after three. With the fix, 12 s were billed as 13 s, and as 12 s if a new client came before the relays.

**Cause:** there were two. A relay that started over 15 s after the first node took the silence since then for a new stop, which replaced [the real one](outage-billed-until-restart.md). And a room whose relays were found dead was estimated with no regard to the stop.

**Fix:** a stop goes on until an owner that has clients pulses. Every write knows of the stop, and relays that are found dead within five minutes of its end are taken to have died in it.

**Test:** `TestNoSecondIsBilledTwiceOrUnheardAndNoneInASurvivingBookIsLost` in `internal/control/bills`. [Books](../books.md) have since replaced that fix, and its tests.

**Cost:** if a lesson outlasts the stop and all of its relays die in those five minutes, its estimate [ends too early](standby-bills-lost-quorum.md).

**What failed:** on paper, a list of past stops. An outage that a lesson outlasted would then cut its visits short at a later restart.
