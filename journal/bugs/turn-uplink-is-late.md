# On TURN over a lossy link, a member's own media is late

**State:** open.

**Found by:** the project's own measurements, run by a model.

**How it showed:** [at 8% loss](../tcp-media.md#the-way-up), Firefox's voice is about a second late. At 15%, Chromium's pictures freeze about a tenth of the time.

**Cause:** the member's computer runs this TCP, and each lost segment holds up all that follows it.

**Fix:** the relay lowers that member's rate, which halves the delay and blurs the picture. Sending sound over WebSockets has not been tried.

**Test:** none that is expected to fail. It takes a browser, and a kernel's TCP under loss.
