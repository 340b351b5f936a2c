# The classroom offered Share and End lesson to someone who waited

**State:** fixed.

**Found by:** two model testers, who used the classroom in Chromium.

**How it showed:** a share from the waiting room filled the tutor's page at the admission, with sound. A waiting tutor's End lesson failed. A dead link's lobby switched the camera on. On a phone, four waiting students covered half of the page, and labels were 10 px.

**Cause:** the buttons went by permissions and the role alone.

**Fix:** Share is disabled while its user waits, and ends a share that was begun during the join. End lesson is hidden. A dead link opens no device. On a phone the waiting list scrolls within a fifth of the page, and labels are 12 px from a width of 375 px.

**Cost:** none. The SDK still lets a page share while it waits.

**Test:** `web/test/switches.test.js`, for the two buttons.
