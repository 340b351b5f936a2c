# Firefox repeated the bare picture until an effect first drew

**State:** fixed.

**Found by:** a model tester, with real browsers and unchanged nodes.

**How it showed:** a student set a blur in the waiting room, which drew only once its model had loaded. The tutor let them in, and saw a bare still for over 3 s.

**Cause:** Firefox's sender repeats its last frame until a new track gives one. That holds for any change of track, and so for a board after a tab too.

**Fix:** in Firefox, a sender has the black stand-in until its next track has given a frame.

**Cost:** a few black frames at each change of track in Firefox.

**Test:** `web/test/switches.test.js`.
