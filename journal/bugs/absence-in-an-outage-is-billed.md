# An absence during a store outage is billed if the relay restarts

**State:** fixed where the room's owner gets it back. Open for someone who left in the 15 s before the cluster was back: their estimate runs until then. By reading, a standby that gets the room instead still estimates across the absence. That was not run.

**Found by:** a model tester of fixes. 2ed203ca has it too.

**How it showed:** two of three nodes were killed, and the lesson ran on at the third. A student lost their network for 24 s, and came back. The third node was killed, and all were started. The bill had one estimated visit, with the 24 s in it, in five runs of five.

**Cause:** [the relay's own pulse](empty-room-billed-until-restart.md) had only when each member was last connected, and the estimate ran to there. The relay also had [the exact times](cut-off-time-is-not-billed.md) on its disk, but those can only add to a bill.

**Fix:** an owner's pulse for a member ends at their first absence of over 15 s. Their later visits are billed from the exact times.

**Test:** `TestAnOwnersPulseCoversNoAbsence` in `internal/control/cluster`. `TestAShortStopAddsNothingToTheVisitOfSomeoneWhoHadLeft` in `internal/store/room` is expected to fail.

**Cost:** the later visit comes in a further bill if the lesson has ended by then.

**What failed:** nothing was tried for what is open. The pulse does not say whether a member left or the relay died, and a stop of under 15 s must not split the visit of someone who returns. A mark for a leave is left to try.
