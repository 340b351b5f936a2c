# A crowd overloads a full link that has a short buffer

**State:** open.

**Found by:** the project's own measurements, run by a model.

**How it showed:** on UDP, a quarter of such a crowd's sound was late. [On TURN](../bonded-turn.md#a-link-that-is-really-full), the link keeps dropping packets.
In `sim`, thirty students on UDP share 16 Mbit/s with a buffer of 15 ms, and it drops 15%.

**Cause:** not traced. Such a buffer swings between idle and overflowing, and shows little delay.

**Fix:** none.

**Test:** Its case of `TestHardLinksMeetTheirBoundsOnEverySeed` in `internal/lab/edgecases` is expected to fail. It plays UDP alone.
