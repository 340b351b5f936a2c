# A node with a slow clock signed tokens that had already expired

**State:** fixed where a second clock runs or has run. a952c4fe has it. [A lone clock](lone-clock-is-trusted.md) is another bug.

**Found by:** a model tester.

**How it showed:** the first node to start had a clock that was hours behind. The others refused its tokens.

**Cause:** a node that hears no peer trusts its own clock, and so does each of two that disagree.

**Fix:** the store keeps the last time on which two clocks agreed. A node whose clock is over a minute before that answers nothing until its clock is set, or peers confirm the time. Between two clocks that have never agreed, a token is dated by the later.

**Test:** `TestANodeThatStartsAloneBeforeTheStoresLastTimeSignsNothing` in `internal/node`, and `TestATokenIsDatedByTheLaterOfTwoClocksThatNothingDecidesBetween` in `internal/control/wallclock`.

**Cost:** if all clocks were ahead and are corrected, the first node waits for a second. In a cluster of two with one fast clock, tokens last longer than was asked, and `expires` says so.

**What failed:** on paper, storing a lone node's time too. Once its fast clock was corrected, it could never start.
