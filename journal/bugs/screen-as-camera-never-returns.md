# The camera does not come back after a captured screen in its place has ended

**State:** open. It came with 39171ae, which keeps a blur in place of the bare camera.

**Found by:** a model-run outside test of the fix that it names.

**How it showed:** in Chromium, `setCamera(displayTrack)`, the captured tab is closed, and every `setCamera(true)` rejects with `camera_missing` (3 of 3; 0 of 2 before). `setScreen` is not affected.

**Cause:** `web/sdk/devices.js` takes any track with no `groupId` for the page's own effect, also one with a `displaySurface`.

**Fix:** none yet. Untried: leave out tracks with a `displaySurface`. Calling the ended track's `stop()` first avoids it.

**Test:** none yet.

**Cost:** none.

**What failed:** nothing else was tried.
