# A class that had once borrowed video did so for the rest of its lesson

**State:** Fixed.

**Found by:** a model, reading the code. It was not shown on real nodes.

**How it showed:** a class gathered on [an overbooked relay](waiting-tutors-close-cluster.md), which then had space again. At the next overbooking it would lose its video before lessons that had begun after it.

**Cause:** `Place.turn` in `internal/control/capacity/lend.go` was never reset.

**Fix:** it is reset once the relay has had space for a minute without a break. At once would let a swing of the estimate make every lesson pay for the borrowers.

**Test:** `TestAClassBorrowsNoMoreOnceItsRelayHasLongHadSpace` in `internal/control/capacity`.

**Cost:** none.

**What failed:** nothing else was tried.
