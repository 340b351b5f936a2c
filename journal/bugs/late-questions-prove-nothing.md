# On a busy machine, lessons leave an unreachable relay late

**State.** Fixed.

**Found by.** A model tester, tracing why `TestARelayThatOnlyNodesCanReachTakesNoLessonsUntilItIsMended` failed now and then.

**How it showed.** The first lessons on a relay whose port is closed to clients should start 3 to 5 s late. In that test they took 5.5 to 8.7 s on a busy machine, and 9 to 15 s if it stood still for 30% of the time.

**Cause.** At each of the owner's questions, a standby probes the client. It counted a reply only if that was under 250 ms old at the next question, which is also their interval. So a question that was later than the client's round trip made a reply count as a loss, and each loss lengthens the proof.

Stalls did two more things. A relay that lagged asked no questions at all. And an unfit relay that had stood still heard no peer for a moment, took itself for the last one, and opened again.

**Fix.** Any reply since the last question counts. A relay that forwards nothing asks even while it lags. An unfit relay stays so while its peers are only unheard, and not dead. The same joins now take 3.3 to 3.9 s, and at most 6.3 s with the stalls.

**Test.** `TestAReplyCountsHoweverLateTheNextQuestionComes`, `TestARelayThatLagsDoubtsItsPortsOnlyIfItForwardsNothing` and `TestAStallDoesNotOpenARelayThatClientsCannotReach`.

The first test also took any move of a later lesson for a placement on the faulty relay, though stalls move rooms between sound ones. It now reads the first route of 16 rooms instead. Its 10 s for a join are unchanged.

**Cost.** None is known.

**What failed.** Asking while it lags was tried first, and alone left the joins at 9 to 15 s.
