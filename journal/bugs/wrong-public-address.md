# A relay with a wrong public address beside a right private one stayed ready, and its lessons never started

**State.** Fixed.

**Found by.** The model that built [the check of media ports](unfit-node-takes-lessons.md), as a gap in it.

**How it showed.** One relay of three advertised an address that answered nobody, and one that answered only the nodes. It stayed fit, and 6 of 8 joins, which asked it first, had no media after 10 s.

**Cause.** A shard passes the nodes' check if any of its addresses answers, and nothing else looked.

**Fix.** To clients this is [a port that is closed to them](port-closed-to-clients.md), and the same rule finds it.

**Test.** `TestARelayThatOnlyNodesCanReachTakesNoLessonsUntilItIsMended` in `internal/node`.

**Cost.** As there.

**What failed.** Nothing that was built. Asking every address to answer would close sound relays: nodes often cannot reach a public address behind their own NAT, or have no IPv6.
