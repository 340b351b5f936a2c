# The example booked twice, showed the wrong links, and forgot its bills

**State:** fixed.

**Found by:** a model-run outside test of the pages, in Chromium.

**How it showed:** a second press of Schedule made a second room, so a tutor and a student could wait in different ones. A refused booking left the links of the one before on the page. A restart lost every booking and the running lesson's bill. A reload switched a camera on again. Errors were raw, the bill's path was no `--archive`, and blank chat and invisible names were taken.

**Cause:** each request had a new room, and all state was in memory. Ctrl-C reached the throwaway cluster before it could send `lesson.ended`.

**Fix:** a booking is identified by its subject, times and people. Bookings and events are on disk before they are answered, and a start makes the rooms again. A stop deletes the rooms, and waits until the bills have every visit. Only the latest press shows links, under their subject and time. The page keeps its devices' state in session storage.
A `dev` cluster that is killed takes its store along. So the example saves each running lesson's attendance every 2 s, and its next start bills the visits that no event has. Bills also never said that time was estimated, since the mark was dropped on reading.

**Test:** `web/test/example-backend.test.js`: "a lesson is booked once" and "a lesson whose cluster is killed", and `web/test/example.test.js`: "a stop bills the running lesson".

**Cost:** Ctrl-C no longer deletes the recordings, and waits up to 45 s for the bills. Whoever repeats a booking exactly sees its links, since the example has no login.

**What failed:** a random key from the page was considered. It does not cover a second tab or another device.
