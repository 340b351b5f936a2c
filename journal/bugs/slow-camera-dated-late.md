# A camera whose pictures lag the sound is dated late

**State:** open.

**Found by:** a model tester, who compared the tests with their earlier forms.

**How it showed:** in virtual time, with pictures that always take 150 ms longer than sound to be sent, `Captured` is 120 ms late. Recordings go by it. No real webcam has been measured.

**Cause:** a camera's reports are believed only within 30 ms of its arrivals, because [Chromium may stamp a camera 150 ms early for good](../recording.md#lip-sync). The test's lag was cut to 25 ms with that change.

**Fix:** none. Both cameras send the same packets and reports at the same times, so a receiver that starts after the hiccup cannot tell them apart. The publisher would have to measure its own delay and send it.

**Test:** `TestCaptureTimesAreInStepThoughPicturesTakeFarLongerThanSound`, expected to fail.

**What failed:** believing the reports, which was the first design. It left one recording of five 140 ms out from a failover on.
