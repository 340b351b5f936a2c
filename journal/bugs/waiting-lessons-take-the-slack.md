# New lessons took the space that was kept for a death

**State:** fixed. The simulator showed it to a model, once lessons [waited for space](../here-or-not-now.md#what-waiting-uncovered). It was not run on real processes.

**How it showed:** a relay or a zone died while newcomers waited, and relays that carry 600 streams got up to 744.

**Cause:** a takeover marked an empty room as attended, and a lesson that has begun passes every limit. And the limits rose as a zone fell silent, before its rooms had been taken.

**Fix:** a move leaves `Attended` alone. A relay's limit leaves out the running rooms of silent peers whose first standby it is.

**Cost:** none was measured.

**Tests:** `TestALessonThatHasBegunIsNotRefusedOnceItsListsAreEmpty`, `TestNoNewLessonGetsTheSpaceOfOneThatIsAboutToBeTakenOver` and `TestAFullClusterCarriesTheLossOfAZone`.
