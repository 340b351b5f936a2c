# The first fall in a lossless link's rate stops the picture

**State:** open.

**Found by:** the project's own measurements, run by a model.

**How it showed:** [a sharp fall](../swinging-links.md#still-missed) stops it for 1 to 2 s, and at worst for 2.7 s. Behind a buffer of 400 ms, a link that swings freezes 6% of the time.

**Cause:** a link with no loss has no cover to show meanwhile.

**Fix:** in part. [A link that has moved](../moving-links.md) is covered for the next 30 s, so only the first fall has no cover.
In the test's case, the relay needs 130 ms to see the fall, and a keyframe of 16 kB then takes 270 ms behind a queue of 100. So no rule of the relay's alone meets 500 ms. A small keyframe would, if the SDK made its cover at once.

**Test:** Its case of `TestHardLinksMeetTheirBoundsOnEverySeed` in `internal/lab/edgecases` is expected to fail. There the picture stands for 0.7 s.
