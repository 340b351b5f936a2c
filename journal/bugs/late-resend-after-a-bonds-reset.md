# What a reset connection of a bond had held was resent late

**State.** fixed

**Found by.** a model that [tested the packet path](../testers-of-the-packet-path.md). The bug is older than the changes that it was testing.

**How it showed.** A publisher's connection lost a segment, so the relay's kernel held those that followed. The connection was reset 105 ms later, and after 40 ms more she went on by another of the bond.
She repaired the gap, and a viewer asked for those packets 320 ms after it had missed them. 38 of 2,066 resends left after the age limit, the oldest at 521 ms. With no reset, none of 2,135 did.

**Cause.** A gap ages from [when the bond's other connections may have held it](late-resend-from-a-bond.md). A connection that has ended is no longer asked, and its packets are gone unread.
So if no other had shown the gap by then, it was dated from the next packet. A client with one connection returns from a new address, which the shard already takes for a drop.

**Fix.** The end of any of a bond's connections is a drop too. As after the others, the next gap of each stream ages from the packet before it. The same case then had none late of 2,112, and the oldest was 371 ms.

**Test.** `TestTheShardIsToldThatAConnectionsUnreadPacketsAreLost` and `TestWhatAnEndedConnectionMayHaveHeldAgesFromThePacketBefore`.

**Cost.** One atomic read for each packet on TURN. A gap that directly follows a connection's end has less time for resends, also if its packets never reached the relay.
