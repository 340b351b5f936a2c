# Firefox stops drawing the page when a cover starts

**State:** fixed.

**Found by:** `npm run faults`, once the SDK counted freezes.

**How it showed:** at 15% loss, a visible Firefox that showed a Chromium's camera large fired no more animation frames or frame callbacks, mostly within three failovers. It went on decoding.
All of eight runs of a class of three ended so. In the classroom it was 5 pages of 6. All were headless.

**Cause:** not traced inside Firefox. It took a frame callback that waited on a tile, and a [cover](../cover.md) that drew on its captured canvas within a frame callback of its own.

**Fix:** the cover draws in a task after the callback, and cancels its callbacks when it closes. Then 0 pages of 5 stopped, in five failovers each.
On the page's prototypes, either running each callback in a task or cancelling callbacks at a change of source was enough, in two pages each.

**Test:** `web/test/browsers.test.js` fails if a captured canvas is drawn within a frame callback. It does not play the stop itself, which is a matter of chance.

**Cost:** a covered picture may be shown one refresh later. That was not measured.

**What failed:** we first suspected the new signalling. Counting no freezes in Firefox mended `npm run faults`, and not the classroom, which has callbacks of its own. A software canvas changed nothing.
