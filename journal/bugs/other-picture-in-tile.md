# One person's live camera played in another's tile

**State:** fixed

**Found by:** A model-run outside test of the browser SDK.

**How it showed:** While a viewer's socket was dead, Ann reloaded and Bob joined. Ann's element then played Bob for 0.2 s, or 14 to 21 s on a slow link (6 of 6).

**Cause:** The next offer gave Ann's m-lines to Bob. An element keeps its old track until the new one has a frame, and the old track was now Bob's.

**Fix:** A receiver has a lease for as long as offers name the same member, track and SSRC on its m-line (`web/sdk/withdrawn.js`). An element or a cover whose lease has ended is emptied before the answer brings any packet.

**Test:** `web/test/withdrawn.test.js`: "while the viewer's socket was dead".

**Cost:** None.

**What failed:** Nothing.
