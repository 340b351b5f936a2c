# The keys of stopped relays made every node unfit

**State.** Fixed. It came with [another fix](unfit-node-fit-after-a-crash.md), and no release had it.

**Found by.** A model-run tester of the newest fixes.

**How it showed.** Four relays with a wrong `token.key` came and were stopped. One came back, and all four running nodes refused every join (4 of 4 runs). A lone node also stayed unfit after those that had outvoted it were forgotten.

**Cause.** The sound nodes counted the stopped ones, and the newcomer could not, so each side yielded to the other. And a node that heard no peer did not count at all.

**Fix.** A silent peer's keys only keep a relay unfit, and never make it so. A verdict ends when its signer is forgotten.

**Test.** `TestTheKeysOfStoppedRelaysMakeNobodyUnfit` and `TestARelayThatIsLeftAloneIsFitOnceItsSignerIsForgotten` in `internal/control/cluster/plan`.

**Cost.** None.
