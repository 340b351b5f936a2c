# A relay with a wrong public address beside a right private one stays ready, and takes lessons

**State.** Open.

**Found by.** The model that built [the check of media ports](unfit-node-takes-lessons.md), as a gap in it.

**How it showed.** One relay of three advertised an address that answered nobody, and one that answered only the nodes. It stayed fit, and 6 of 8 joins, which asked it first, had no media after 10 s (one run).

**Cause.** A shard passes the check if any of its addresses answers. Clients that can reach the right address are not harmed.

**Fix.** None. The operator corrects `media-advertise`.

**Test.** `TestARelayThatOnlyNodesCanReachTakesNoLessons` in `internal/node` is expected to fail.

**Cost.** None.

**What failed.** Nothing was built. Asking every address to answer would close sound relays: nodes often cannot reach a public address behind their own NAT, or have no IPv6.
