# The audit saw a `replaced` with no later device in its record

**State:** a mistake in the judge, which is mended. The record of the first failure was not kept, so that this was its cause is inferred.

**Found by:** the audit.

**How it showed:** seed 770114 on 6ea0cf3 failed, and in one replay `admitted` failed: room0/m1 was sent away with `replaced`. Eleven more replays did not show it.

**Cause:** a device replaces an older one as soon as it answers the relay's ping. The judge knew of a device only from its connections, which begin with a `welcome`.
On a lossy link that can be lost, and in this seed the device may get no other: its member is removed right after it starts, or its relay is killed, or a third device follows.

**Evidence:** a patched audit took each new device's downlink away for 6 s when it was pinged, and then killed the busiest relay. The old judge found four violations of this very text
in that record, and the new one none. With 15% loss and no such cut, about 14 of 482 devices that were pinged gave that dial up before its `welcome`. All got a later one, so those 13 rounds passed `admitted`.

**Fix:** the record has the pings that each device answered. A `replaced` is also right if a later device of that member had answered one before it.
Reading the product for this found [two ways to a wrong `replaced`](replaced-by-an-earlier-page.md). They need a clock that steps, or a dial that is seconds late.

**Test:** in `tools/audit/judge`, "a later device that answered a ping got no welcome". Five cases of `admitted` still fail: the ping was the device's own, an earlier device's, another member's, in another room, or came after the refusal.

**Cost:** none.

**What failed:** [the memory of absent devices](replaced-device-returns.md) was the first suspect.
