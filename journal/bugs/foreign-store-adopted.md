# One endpoint could name the store, or end a sound node

**State.** Fixed.

**Found by.** Model-run outside tests of the operator's tools and of an external etcd.

**How it showed.** A replaced machine founded a store of one at a member's address. A relay that restarted adopted it, acknowledged deletions that did not
happen, and saved an empty backup. Sound nodes exited with `it was rebuilt` when a call was hedged there.

**Cause.** `identify` believed the first answer. So did a starting member, and a relay that one peer told of a rebuild.

**Fix.** A node adopts a label, or gives one up, only on the word of most endpoints. Any other answer is that endpoint's refusal, for pages and compactions too.
A member with another list of members counts as absent. A peer's word on a rebuild counts if that peer has the same members by name, or if a second peer says
the same.

**Test.** `TestOneEndpointOfAnotherStoreNeitherNamesTheStoreNorEndsANode`, `TestAStartingMemberTakesAStoreOfOneForAbsent`,
`TestOnePeerWithItsOwnStoreDoesNotEndARelayWhoseStoreIsDown`.

**Cost.** A starting node must reach most endpoints. A node left over from a rebuild with other members may go on until two relays tell it. Each page of a list
takes two more local reads.

**What failed.** A plain majority would keep a node from starting when one of two listed endpoints is down, so half will do if that etcd has at least as many
members as are listed. Asking for two peers always would leave the leftover of a cluster of two running for good.
