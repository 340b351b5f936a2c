# The check before a lesson blamed the network for a paused node, and passed a locked microphone

**State:** fixed.

**Found by:** model-run outside tests of the clients and of the pages.

**How it showed:** in Firefox, with the first node paused, `Lesson.check` gave `websocket_blocked` after 21 s, though a join worked. The classroom said "Everything works" with a locked microphone or a black camera.

**Cause:** a browser lets one WebSocket to an address connect at a time, and the check left the silent one connecting. The relay's answer had no permissions, and any frame counted as a picture.

**Fix:** the check dials as a join does. If a node stops answering during its test of the network, the next is tested. The answer lists the denied sources. A camera with no pixel above 16 of 255 for 5 s is `camera_dark`.

**Test:** `web/test/check.test.js`: "a node that is silent", and the one before it. A node that falls silent in mid-check has no test.

**Cost:** a black camera makes the check 5 s longer. An older node does not tell of a lock.

**What failed:** nothing was tried and dropped.
