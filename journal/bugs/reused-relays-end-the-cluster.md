# Relays that were reused in a second cluster ended the first

**State.** Fixed. It came with [another fix](old-store-ends-new.md), and was never released.

**Found by.** A model-run tester of this round's fixes.

**How it showed.** Four relays of seven were stopped and not forgotten. Their machines became a second cluster with the same keys, and the three members of the first exited.

**Cause.** A node took its store for a leftover once most of the relays that it lists had one other store.

**Fix.** That holds only for a node that embeds the only member, and has heard no peer of its own store for 10 s.

**Test.** `TestRelaysThatAreReusedInAnotherClusterDoNotEndTheFirst` in `internal/node`.

**Cost.** A leftover store that has a quorum of several members, or a relay of its own, goes on until it is stopped, as in ce391a4. A cluster that was scaled down to one node cannot be told from a leftover, so forget relays before you reuse them.

**What failed.** The first fix asked whether a peer was alive at that moment, so a stall of 300 ms in the only peer still ended the node. Its own test failed that way on a busy machine.

A store of one that has just restarted has heard nobody, so it can still be ended before its own relay is back (6 of 6 restarts). That is kept: giving it 10 s would let a true leftover answer from its old records for as long.
