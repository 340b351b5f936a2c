# In a cluster of two, a relay that cannot carry lessons stays ready, and takes them

**State.** Open.

**Found by.** The model that built [the check of media ports](unfit-node-takes-lessons.md), as a gap in it.

**How it showed.** With its media port blocked, one relay of two stayed fit. 6 of 8 joins, which asked it first, had no media after 10 s (one run). By the same rule, neither of two is unfit for another `token.key`.

**Cause.** A witness is believed only if it reaches a third relay's port, and keys go by the majority.

**Fix.** None. The operator corrects the setting or the firewall, or runs a third node.

**Test.** `TestTheUnfitOneOfTwoRelaysTakesNoLessons` in `internal/node` is expected to fail.

**Cost.** None.

**What failed.** Nothing was built. With two nodes, a blocked port looks the same as a witness that may not send datagrams, and two different keys are a tie.
