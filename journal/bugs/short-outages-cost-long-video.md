# Two short outages cost a recording 17 s of a screen

**State:** fixed.

**Found by:** a model-run outside test of recordings.

**How it showed:** the recorder's link was down twice for 0.8 s, and the manifest blamed a faultless network for the rest.

**Cause:** a recorder shared the observers' ration of keyframes, in which a screen's takes 30 s to earn.

**Fix:** it has a ration of its own, and waits at most 3 s for a camera and 6 s for a screen.

**Test:** `TestARecorderWaitsOnlySecondsForAKeyframe` in `internal/media`.

**Cost:** a recorder on a bad link costs the class up to that many keyframes.

**What failed:** nothing.
