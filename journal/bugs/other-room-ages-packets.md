# One member's dropped packets made other rooms' repairs too old

**State.** Fixed.

**Found by.** A model-run outside test that followed earlier leads.

**How it showed.** A member sent two oversized packets a second. In another room of that shard, a screen's repairs were refused as late: 0 of 10 were resent, and each cost a keyframe.

**Cause.** The time of the relay's last drop was kept for the whole shard, also when one client had caused it. Every room's next gap was then dated from before its stream's silence.

**Fix.** An oversized packet, a change of address and a wait in one TURN connection set that time for their own session. Only an overflow or a stall of the socket sets it for the shard.

**Test.** `TestOneClientsDroppedPacketsAgeNoOtherRoomsRepairs` in `internal/dataplane/shard`.

**Cost.** Eight bytes for each stream.

**What failed.** The first test passed now and then without the fix: a shard reads room by room, so the drop could be handled after the gap. It now waits for the drop.
