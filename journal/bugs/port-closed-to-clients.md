# A relay whose media port is closed only to clients stays ready, and takes lessons

**State.** Open.

**Found by.** The model that built [the check of media ports](unfit-node-takes-lessons.md), as a gap in it.

**How it showed.** Behind a firewall that passed only the other nodes' checks, one relay of three stayed fit. 6 of 8 joins, which asked it first, had no media after 10 s (one run).

**Cause.** Only nodes try the port, and they get through.

**Fix.** None. The operator opens the port, or drains the relay.

**Test.** `TestARelayThatOnlyNodesCanReachTakesNoLessons` in `internal/node` is expected to fail.

**Cost.** None.

**What failed.** Nothing was built. Only clients can see this fault, and going by their word would let a few members close relay after relay.
