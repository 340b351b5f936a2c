# A held call with no deadline undoes a later change

**State.** Open for callers that send no deadline, such as the manual's `curl`. The API clients, a tutor's controls and the commands always send one.

**Found by.** Model-run outside tests.

**How it showed.** A call that a proxy or the caller's kernel held before its connection was made lands as a new one, and can lift a mute or add a removed member. It revives no token.

**Cause.** The node gets the same bytes, at the same time, as from [a new call](../assumptions.md#a-call-with-no-answer-and-no-deadline).

**Fix.** None. Any rule that refuses the held call refuses the new one too.

**Test.** `TestAHeldCallWithNoDeadlineUndoesNoMute` in `internal/control/api` is expected to fail.

**Cost.** None.

**What failed.** A node was made to refuse once, as `unavailable`, any call without a deadline that would lift a restriction of the last five minutes. A caller who has given up does not repeat it. That stopped the held unmute and the held addition. It also refused each fresh unmute and each fresh addition, so six steps of `TestAnAdditionWithoutADeadlineMustBeShownToFollowTheRemoval` failed, as would any script that calls once. By reasoning, two held tries would still pass, and so would a held removal or budget. It was taken out.
