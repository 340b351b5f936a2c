# A device that was replaced while it had no link came back by itself

**State:** Fixed, but for the cases under "Limits".

**Found by:** a model-run outside test of the clients.

**How it showed:** a laptop lost its link. Its member joined on a phone, and later left. The laptop's link returned, and the tutor saw and heard it again (3 of 3).

**Cause:** `replaced` was sent once, on a dead socket, and a dial was compared only with a session that was there at the time.

**Fix:** the record keeps each client that went without `leave` (`room.Absent`), with the least age that it can have. That goes into the write that takes the client off the list. When a client of the same member has shown that it is there, and is over a second younger, the owner marks the absent one, and every relay then refuses that ID with `replaced`. Until the mark is stored, the owner goes by its own memory. Only durations are compared, so clocks that differ do not matter. A record that an earlier release has rewritten can only lack a mark, or have too low an age.

**Test:** `TestAClientThatWasReplacedWhileItWasAwayStaysOut` in `internal/node`, across a restart with another clock, and with a dial that was given up. `TestOnlyAClearlyYoungerClientThatHasShownItselfReplacesAnAbsentOne` in `internal/cluster/plan`, which also counts the writes.

**Cost:** one more write when a member joins whose earlier client went without a `leave` on its session. Other joins, and takeovers, cost none. About 60 bytes of the record for each absent client, of which six are kept for a member.

**Limits:** where the order is not certain, the older client gets in as before. That is so if it had never been admitted, if no relay knew it to be a second older (as when all of the room's relays died, and the younger is the first to place the room again), or if the younger came and went on an owner of 4f52032 or earlier. Such an owner also ignores a mark. `TestAnOlderClientThatHadNeverGotInStaysOut` in `internal/node` plays the first case, and is expected to fail.

**What failed:** storing the time at which the youngest client began was considered. One fast clock would then lock a member out with a final error, and two clients that began close together could each be refused for the other.

**Also open:** a model-run outside test of the fix found that a younger client does not count if its socket drops before its media is up (8 of 24; 0 of 8 if it stays for 2 s).
By reading, `Shown` in `internal/signal/stays.go` is taken from the socket, and should be kept on the session. No test plays that case.
