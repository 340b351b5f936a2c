# A start of four members of five may lose a change that a paused leader confirms

**State:** open. It was found by reading, and has not been played. Stores of three are not affected, since all three must answer.

**Found by:** two models that read the store's start: one wrote [the fix for members that cannot elect](restart-between-cut-members.md), and one reviewed it. It is older than that fix.

**How it would show:**

1. Only the leader and member A hold a change, which is not yet confirmed. The leader is paused.
2. A loses its disk. A, C and D restart, while B runs on in the old term.
3. The four compare disks, find no such change, and choose a new term.
4. The leader wakes before B hears of that term, and B stores the change. The leader counts itself, B and A's forgotten word, and confirms it.
5. A, C and D elect a leader that lacks it.

**Cause:** a running member answers a survey without promising to refuse the old term afterwards.

**Fix:** none. Untried: move each running member to the new term before the survey that decides.

**Test:** none.

**Cost:** none.

**What failed:** on paper, waiting for all five whenever one of the four runs. The first of the four to start is then such a member, so the other three would wait for good beside a machine that is gone.
