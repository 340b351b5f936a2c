# In a cluster of two, a relay that cannot carry lessons stays ready, and takes them

**State.** Fixed for a blocked port or a wrong address. Open for another `token.key`.

**Found by.** The model that built [the check of media ports](unfit-node-takes-lessons.md), as a gap in it.

**How it showed.** With its media port blocked, one relay of two stayed fit. 6 of 8 joins, which asked it first, had no media after 10 s. With another `token.key`, a join fails if its room is on the relay that did not sign its token: 1 of 8 did in one run.

**Cause.** A witness is believed only if it reaches a third relay's port, and keys go by the majority.

**Fix.** For the port, [clients are the witnesses](port-closed-to-clients.md), which needs no third node. For the key, none: the refusal names the cause, and the operator copies the key or runs a third node.

**Test.** `TestTheUnfitOneOfTwoRelaysTakesNoLessons` in `internal/node`. `TestTheOneOfTwoRelaysWithAnotherTokenKeyTakesNoLessons` is expected to fail. On two real nodes with one's port closed, no join of 160 failed, and that relay was unfit within 14 s.

**Cost.** As for that rule.

**What failed.** Nothing was built for the key. Two different keys are a tie, and clients cannot break it, since both nodes sign. Letting the node that started later yield would make the sound one yield after its own restart, and then refuse for good the tokens that it had signed.
