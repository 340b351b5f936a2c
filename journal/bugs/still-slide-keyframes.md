# A Go viewer or the recorder kept asking for a still slide

**State:** fixed.

**Found by:** a model tester of the clients.

**How it showed:** with no fault, a Go member who shared a still slide was asked for 9 keyframes in 15 s. Every viewer got each of them.

**Cause:** the Go client took 1.2 s without a frame for a stall, as long as a packet had come in the last 5 s. Each answer began those 5 s again.

**Fix:** it asks for a screen only on a sign of a later picture: a packet that it cannot play yet, or a sender report that counts packets which have not come. The same case now has no request.
A slide that was turned in an outage of 1, 2.5 or 6 s, of the viewer or of the publisher, still arrived in one run of each on real processes.

**Test:** `TestAStillScreenIsAskedForOnlyAfterALoss` in `internal/client/endpoint`.

**Cost:** a slide that is lost whole is asked for only after the relay's next report.

**What failed:** nothing. Asking once after each slide was ruled out, since each viewer would take the answer to another for a new slide.
