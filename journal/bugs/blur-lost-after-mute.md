# Off and on sent the bare camera in place of a blur

**State:** fixed

**Found by:** A model-run outside test of the clients.

**How it showed:** With a blur made by insertable streams, `setCamera(false)` and `setCamera(true)` showed the bare camera, with no error. Picking a camera while it was off did the same to any blur.

**Cause:** The mute stops the camera, which ends a piped track. The SDK took any ended track for the page's wish to start afresh. An id replaced the page's track even though it opened nothing.

**Fix:** The page's track stands in for the camera until the page calls its `stop()`, gives another, or switches to a device that opens. Until then `true` sends it again, or rejects with `camera_missing` if it has ended. A track that is itself a camera's hides nothing, and is exempt.

**Test:** `web/test/devices.test.js`: "a blur that has ended with the camera" and "a blur outlasts a camera that is picked".

**Cost:** The SDK wraps `stop` on the page's track, since stopping an ended track leaves no other trace. A page that wants the bare camera after its own track has ended must call `stop()` on it first. A canvas whose camera was closed is still sent at `true`, as the SDK cannot tell it from a drawing.

**What failed:** Nothing. Rejecting only the first `true` was considered, but a second click would show the camera.
