# A start of four members of five may lose a change that a paused leader confirms

**State:** fixed. Stores of three were not affected, since all three had to answer.

**Found by:** two models that read the store's start: one wrote [the fix for members that cannot elect](restart-between-cut-members.md), and one reviewed it. It is older than that fix.

**How it showed:** a model-run test in network namespaces lost an acknowledged removal in 4 runs of 4. A survey keeps its answers for 5 s while it waits for the absent member, so a pause of 1.5 s was enough.

1. Only the leader and member A hold a change, which is not yet confirmed. The leader is paused.
2. A loses its disk. A, C and D restart, while B runs on in the old term.
3. The four compare disks, find no such change, and choose a new term.
4. The leader wakes before B hears of that term, and B stores the change. The leader counts itself, B and A's forgotten word, and confirms it.
5. A, C and D elect a leader that lacks it.

**Cause:** a running member answers a survey without promising to refuse the old term afterwards.

**Fix:** without a live quorum, disks are compared only when every member has answered. [The argument for three](restart-between-cut-members.md) then holds for five. The overlap arithmetic and three cases for absent members went.

**Test:** `TestNoColdStartLosesAWriteToOneBadDisk` in `internal/store/member` now fails on any decision with a member absent. `TestFourMembersOfFiveWaitForAnEmptyNodeInThePlaceOfTheLast` in `internal/store` shows the way out.

The run that had lost the removal kept it on all five nodes, 3 times of 3.

**Cost:** five members that restart with one machine gone wait for an empty node in its place. That node is the operator's promise that the old process will not wake.

**What failed:** on paper, waiting for all five only when one of the four runs. The first of the four to start is then such a member, so it is the same rule with more cases.
Also on paper, moving each running member to the new term before the deciding survey. It needs a second round, and a way to set the term of a running etcd.
