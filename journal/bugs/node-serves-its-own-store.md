# A node without `--store-members` served its own empty store as the cluster's

**State.** Fixed, wherever the cluster can reach the node and has its quorum.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** The replaced machine was ready, answered 404 for every room, and acknowledged changes that no other node saw.

**Cause.** A store of one is a valid setup, and nothing looked for signs of a larger one.

**Fix.** A store of one has no peers, so a call from one is such a sign. If raft dials it, it asks the caller for a read through the quorum. If a relay of
another store pings it, it asks that relay to probe its store. If either succeeds, and [it holds no room](old-store-ends-new.md), it exits and names the setting. It makes no call for 0.4 s after its store
has started, which is four pings.

**Test.** `TestAStoreOfOneInAMembersPlaceStopsAndEndsNobody`, `TestANodeWithItsOwnStoreInARelaysPlaceStops`.

**Cost.** A node that is the whole store is ready 0.4 s later.

**What failed.** Stopping for any caller would let one leftover end a store that was rightly rebuilt as a store of one. Going by the caller's `Answering` would
too, since that lasts 2.5 s after its store has gone. A cluster without its quorum looks exactly like such a leftover, and one that does not know the node's
name or address sends it nothing. In those cases the node is a cluster of its own until it is called.
