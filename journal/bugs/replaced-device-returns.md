# A device that was replaced while it had no link came back by itself

**State:** fixed. The first fix, by ages, is described below. [The order of devices](../device-order.md) has replaced it, and closes its limits.

**Found by:** a model-run outside test of the clients.

**How it showed:** a laptop lost its link. Its member joined on a phone, and later left. The laptop's link returned, and the tutor saw and heard it again (3 of 3).

**Cause:** `replaced` was sent once, on a dead socket, and a dial was compared only with a session that was there at the time.

**Fix:** the record keeps each client that went without `leave` (`room.Absent`), with the least age that it can have. That goes into the write that takes the client off the list. When a client of the same member has shown that it is there, and is over a second younger, the owner marks the absent one, and every relay then refuses that ID with `replaced`. Until the mark is stored, the owner goes by its own memory. Only durations are compared, so clocks that differ do not matter. A record that an earlier release has rewritten can only lack a mark, or have too low an age.

**Test:** `TestAClientThatWasReplacedWhileItWasAwayStaysOut` in `internal/node`, across a restart with another clock, and with a dial that was given up. `TestOnlyAChangeOfDeviceCostsAWrite` in `internal/control/cluster/plan` counts the writes.

**Cost:** one more write when a member joins whose earlier client went without a `leave` on its session. Other joins, and takeovers, cost none. About 60 bytes of the record for each absent client, of which six are kept for a member.

**A younger client whose socket ended before its media was up** did not count at first (8 of 24, in a model-run outside test), since the proof that it was there went with the socket.
The session now keeps it, and that case gives 0 of 24. `TestAYoungerClientCountsThoughItsSocketEndsBeforeItsMediaIsUp` plays it.

**When all of the room's relays died,** no relay knows the absent client's age, so the record gets no mark if the younger began during the outage. The owner now remembers each member's last stay,
and compares it with the age in the older client's own dial. On real nodes 8 of 8 got in before, and none now. `TestAClientStaysOutThoughNoRelayThatKnewItIsLeft` in `internal/node` plays it.

**Limits:** where the order is not certain, the older client gets in as before.

- *After all relays died, the room moves again, or stands empty for a minute,* before the older returns. The last part of that test plays it, and is expected to fail.
  A verdict would need the most time that can have passed since the younger came. With no relay that has seen it pass, only a time of day can tell.
- *It had never been admitted.* Its test was expected to fail. Letting the last stay keep out any older client was tried, and passes that test.
  But it locks out [a reloaded page whose clock was set forward](replaced-by-an-earlier-page.md), which sends the very same dial: an unknown ID with a high age, after another client has gone.
  So no relay can tell them apart, and neither can the SDK, to which a step looks like a sleep.
- *The younger came and went on an owner of 4f52032 or earlier.* Such an owner also ignores a mark.

**What failed:** storing the time at which the youngest client began was considered. One fast clock would then lock a member out with a final error, and two clients that began close together could each be refused for the other.
