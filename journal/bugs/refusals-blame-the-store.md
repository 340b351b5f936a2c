# Refusals said that the store had no quorum when it had one

**State:** Fixed.

**Found by:** a model, reading the code.

**How it showed:** with every relay drained, a new lesson was told "no relay takes new rooms now: the store has no quorum, or cannot be reached". A starting node, an undecided admission and a token that no peer had signed gave the same ending.

**Cause:** those errors wrapped `store.ErrUnavailable` to get the code `unavailable`, and so got its words too.

**Fix:** they are of the type `store.UnavailableError`, which has the code and only its own words.

**Test:** `TestANodeThatIsStartingDoesNotBlameTheStore` in `internal/control/cluster`, and `TestDrainedRelaysTakeALessonThatHasBegunAndNoNewOne` in `internal/control/cluster/plan`.

**Cost:** none.

**What failed:** nothing else was tried.
