# A late WebSocket showed the lesson to a member who was out of it

**State:** fixed

**Found by:** A model-run outside test with faulty clients.

**How it showed:** A member dialled by ticket, was removed or sent to wait, and then opened the WebSocket. It brought the earlier roster, with the tutor's name.

**Cause:** A socket replays its first 6 s to a carrier that joins late. Only the ticket was made void.

**Fix:** An error, or a roster that sends its member to wait, turns each kept message but the route and the welcome into an empty `pong`.

**Test:** `TestALateCarrierShowsNothingThatItsMemberMayNoLongerSee` in `internal/control/protocol`.

**Cost:** A client that is sent to wait before any carrier has brought its first offer dials again after 2 s.

**What failed:** Ending the socket was ruled out by reasoning: a removed member's late WebSocket must still bring the reason.
