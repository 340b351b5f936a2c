# An absence during a store outage is billed if the relay restarts

**State:** fixed. A visit now ends at its last packet in a book. Before that, the estimate for someone who left in a relay's last 5 s ran up to 15 s too long.

**Found by:** a model tester of fixes. 2ed203ca has it too.

**How it showed:** two of three nodes were killed, and the lesson ran on at the third. A student lost their network for 24 s, and came back. The third node was killed, and all were started. The bill had one estimated visit, with the 24 s in it, in five runs of five.

**Cause:** [the relay's own pulse](empty-room-billed-until-restart.md) had only when each member was last connected, and the estimate ran to there. The relay also had [the exact times](cut-off-time-is-not-billed.md) on its disk, but those can only add to a bill.

**Fix:** a pulse for a member ends at their first absence of over 15 s. Their later visits are billed from the exact times. Standbys keep both files too, since one of them may get the room.
The pulse also has the relay's own last time. A member who had gone over 3 s before that gets nothing of the stop, however short it is.

On real processes, the owner of three rooms never returned. Students who were there for 35 s in two visits had been billed 62 s in one, and now got 31 s in two. Those who left after 51 s, 7 s before the stop, had been billed 62 s, and now got 50 or 51. Each is one run.

**Test:** `TestNoSecondIsBilledTwiceOrUnheardAndNoneInASurvivingBookIsLost` in `internal/control/bills`. [Books](../books.md) have since replaced that fix, and its tests.

**Cost:** the later visit comes in a further bill if the lesson has ended by then. In an outage, a relay's file has its standby rooms too.

**What failed:** on paper, ending every estimate at the member's last pulse. A stop of 14 s would then split the visit of someone who comes straight back.
