# A crowd overloads a full link that has a short buffer

**State:** fixed on UDP. On TURN the link still drops about 2%.

**Found by:** the project's own measurements, run by a model.

**How it showed:** on UDP, a quarter of such a crowd's sound was late. [On TURN](../bonded-turn.md#a-link-that-is-really-full), the link keeps dropping packets.
In `sim`, thirty students on UDP share 16 Mbit/s with a buffer of 15 ms, and it drops 15%.

**Cause:** such a buffer shows little delay, and each member's own loss is too noisy to steer by.

**Fix:** [one share for the group](../shared-links.md). The link drops under 1% on each of 25 seeds.

**Test:** `TestAGroupKeepsItsLinksBufferFromFilling` in `internal/lab/edgecases`. It plays UDP alone.
