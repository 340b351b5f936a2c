# The SDK gave pages a "ResizeObserver loop" error

**State:** fixed

**Found by:** A model-run outside test, which saw it once.

**How it showed:** The page's `error` listeners got "ResizeObserver loop completed with undelivered notifications". It came each time that a covered tile shrank.

**Cause:** `Tile` told the lesson of a new size from within the observer's call. The lesson then changed the element's track, and so its size, before the browser had finished delivering sizes. A page's own listeners could do the same.

**Fix:** The box is still measured in that call, and the lesson is told in a task of its own.

**Test:** `web/test/cover.test.js` shrinks a covered tile and allows no `error` event. Without the fix it failed in 6 of 6 runs.

**Cost:** None.

**What failed:** The tests' check for uncaught exceptions never saw it, since Chromium reports it only to the page.
