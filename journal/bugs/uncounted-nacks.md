# Some NACKs that brought no resend were not counted

**State.** Fixed.

**Found by.** A model-run outside test of the packet path.

**How it showed.** Late NACKs for a video that had just been turned off: 0 of 100 were counted as refused. A burst over the budget: 5 of 150.

**Cause.** Only listed subscriptions were looked at, and a queue that waited for the budget was counted once, by its head.

**Fix.** Each number that is asked for and not resent is counted under its reason.

**Test.** `TestEachNumberOfANACKOverTheBudgetIsCounted` and `TestEachNumberOfANACKForAVideoThatIsOffOrGoneIsCounted` in `internal/media`.

**Cost.** `brightrelay_nacks_refused_total` rises faster for the same traffic.
