# A student's own outage moved the room

**State:** fixed.

**Found by:** a model-run outside test of ownership and takeovers, and another of load.

**How it showed:** a student's link was down for 5 or 6 s. When it returned, the room left its sound relay as a `complaint`: all 6 rooms at a round trip of 200 ms, and up to 19 of 40 in the other test.

**Cause:** after 4 s of silence a client closes the owner's connection, and keeps the standbys'. When the link returns, the standby has seven replies in 280 ms, and the new dial to the owner may still be in TCP's back-off.

**Fix:** a standby that has itself missed the client for 3 s proves nothing for as long again, and 6 s at most (`doubt.noteReply`). It is the relay's rule, so released clients gain by it too. Both standbys follow it, so [the second's own evidence](stuck-first-standby.md) moves no room either.

**Test:** `TestAClientsOwnOutageIsNoComplaintThoughTheStandbyHearsItsEndFirst` and `TestAnOutageIsNoComplaintThoughReportsComeLateAndTheOthersGoQuietAtItsEnd` in `internal/control/signal`.

**Cost:** if the owner is cut from its clients during a long outage of every member of a room, the room moves up to 6 s after their links return. Any other member's replies move it at once.

**What failed:** the first fix counted the 3 s within one spell of the owner's reports, and did not hold back the replies that speak for a whole room. It moved no room on free cores, but 7 and 16 of 40 on cores that three other tests shared, though 12 of those 16 came before any outage. Keeping the old connection until the new one is up was considered. It would cure only clients that are upgraded.
