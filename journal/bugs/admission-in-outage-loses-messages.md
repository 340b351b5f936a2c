# A student who was let in during a short outage lost confirmed messages

**State:** fixed, and never released

**Found by:** A model tester of fixes.

**How it showed:** Students waited for 25 s, and were let in during an outage of 13 s. Four of eight missed 162 of the tutor's later messages, 27 of them confirmed. The last release delivered all.

**Cause:** Messages wait 20 s from a member's last packet. The new attendance noted no packet from before an admission, so a student whose session then ended seemed never to have been there.

**Fix:** A member's last packet is noted while they wait too. It still counts for no bill.

**Test:** `TestWhoGetsAMessageAndWhatItsSenderIsTold` in `internal/control/lesson`: "one who had long waited is let in".

**Cost:** None.

**What failed:** Nothing.
