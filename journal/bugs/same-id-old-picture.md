# A newcomer's tile showed the last holder of their id

**State:** fixed

**Found by:** A model-run outside test of the browser SDK.

**How it showed:** In Firefox, a student who was added under a removed student's id was shown with that student's last picture for 220 to 390 ms (10 of 10).

**Cause:** A receiver's kept frame was withdrawn only if the member's id or track had changed.

**Fix:** The [lease](other-picture-in-tile.md) includes the SSRC, and ends when an offer leaves the m-line out. A viewer that missed the gap may get the new name before the offer, so a change of name also empties the camera's element.

**Test:** `web/test/withdrawn.test.js`: "even under the same id".

**Cost:** A renamed member's camera blinks once.

**What failed:** Nothing.
