# A track that returned to its m-line never played in Chromium

**State:** fixed

**Found by:** A model-run outside test of what browsers play.

**How it showed:** A student who was sent to wait and let in again neither saw nor heard the tutor, nor the tutor them. A change of role and back did the same. A shared screen froze for good at a failover, if its tutor had had an outage before. `getStats` showed decoded frames throughout.

**Cause:** Chromium passes nothing to the track when an SSRC returns to an m-line that was emptied. Offers left out whoever did not take part. A standby also withdrew a screen while the owner's new session had not yet heard of it.

**Fix:** A viewer keeps a track's m-line for as long as the publisher's connection lasts. Only the packet path withholds the track. One who waits is still offered nobody new.

**Test:** `TestATrackKeepsItsLineForAsLongAsItsConnectionLasts` in `internal/control/negotiate`.

**Cost:** A member who is sent back to wait can tell from their offers when a connection that they had seen ends. The class can tell the same of theirs.

**What failed:** A fresh m-line for each return was ruled out by reasoning, since offers would grow without bound. By the code, an unused preset can still leave a standby's offer and return. Neither the SDK nor the Go client asks for presets.
