# Chat that reached nobody looked delivered

**State:** fixed

**Found by:** A model that tried the classroom page.

**How it showed:** In a lesson of two, the tutor wrote while the student reloaded or waited. The line showed as sent.

**Cause:** A message to the room succeeds once all its recipients have it, even if there are none.

**Fix:** The page says so unless someone who could read it was there both when it was sent and when it was confirmed.

**Test:** `web/test/access.test.js`: "chat that nobody could read says so".

**Cost:** None.

**What failed:** Nothing.
