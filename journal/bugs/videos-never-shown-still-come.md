# A React page received videos that it never showed

**State:** fixed.

**Found by:** a model tester, with real browsers and unchanged nodes.

**How it showed:** a page with one `<Video>` of 100 kbit/s got three more cameras, at 2.6 Mbit/s in all.

**Cause:** a video with no element in the page gets `large`, since a plain page may use its frames in another way.

**Fix:** `useLesson` treats a video that begins as one whose last `<Video>` has just gone, so it stops after 2 s unless something shows it.

**Cost:** a React page that uses frames with no element in the page must call `view("large")`.

**Test:** `web/test/switches.test.js`.
