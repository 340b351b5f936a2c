# A lesson that died with the quorum was billed through the outage if a node ran on

**State:** fixed. So is its cost: one write of a book now stores all of a relay's lessons.

**Found by:** a model tester, on real processes.

**How it showed:** two of three nodes died, one of them the owner, and returned 80 s later. If the first standby had run on, a visit of 30 s was billed as an estimate of 92 s. It is now billed as 29 s.
If a restarted node got the room while the survivor had lessons of its own, 31 s were billed as 94 s. That bill now ends with the owner's death.

**Cause:** only a starting node learnt of [a stop](outage-billed-until-restart.md). A survivor knew of none, and its first pulse hid the stop from the others.

**Fix:** a relay that has had no store for 15 s takes that time for the stop of the rooms that it gets as the store returns. Its first pulse notes the stop for the others. A member whom a relay served through a stop has outlasted it.

**Test:** `TestNoSecondIsBilledTwiceOrUnheardAndNoneInASurvivingBookIsLost` in `internal/control/bills`. [Books](../books.md) have since replaced that fix, and its tests.

**Cost:** every outage of over 15 s now leaves a stop, where only some did. Say a lesson outlasts one, and its relays are lost in the next five minutes, with no write in between. A node that has started since, and has no pulse of its own for that room, ends the estimate at the outage.

A model tester showed that on real processes. Relays with no `data-dir` lost the store for 25 s, and all restarted 90 s later. A visit of 136 s was billed as 21 s, in two runs of two, where 8d1ad12d billed all of it.
So an owner now stores each lesson that has outlasted its outage, once: 16 a second, and none while the store is busy.
The case is now billed whole, in two runs of two. The time until that write stays open. By that pace it is about 45 s for the last of 700 lessons, and longer with a busy store. That load was not measured.

**What failed:** the first fix covered only the standby, and the second case still billed 94 s. On paper, noting a stop at every pulse after a silence: a quiet cluster's first lesson would seem older than a stop, and a restart could split its bill.
