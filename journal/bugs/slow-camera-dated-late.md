# A camera whose pictures lag the sound is dated late

**State:** fixed for a publisher that sends `video-timing`, as Chromium does. Open for the others, and for a lag outside the encoder.

**Found by:** a model tester, who compared the tests with their earlier forms.

**How it showed:** in virtual time, with pictures that always take 150 ms longer than sound to be sent, `Captured` is 120 ms late. Recordings go by it. No real webcam has been measured.

**Cause:** a camera's reports are believed only within 30 ms of its arrivals, because [Chromium may stamp a camera 150 ms early for good](../recording.md#lip-sync). Both cameras send the same packets and reports at the same times. The test's lag was cut to 25 ms with that change.

**Fix:** the relay offers `video-timing` to publishers. In it, Chromium says of about five frames a second when their encoding began and when their packets were made. The least of that time over the last seconds widens the 30 ms (`internal/client/endpoint/encoder.go`).
An encoder that slows down no longer passes for a leap of the timestamps either. Chromium 156 sent the extension in a real lesson, with times of 2 to 50 ms. No real encoder of 150 ms was played.

**Cost:** up to 16 bytes on those packets, or under 1 kbit/s an encoding.

**Test:** `TestCaptureTimesAreInStepIfASlowEncoderSaysHowLongItTakes` has the first lag and bound again. `TestAnEncoderWhoseSpeedChangesDoesNotMoveItsCamera` has the change.
`TestCaptureTimesAreInStepThoughPicturesTakeFarLongerThanSound` has no extension, and is expected to fail.

**What failed:**

- Believing the reports, which was the first design. It left one recording of five 140 ms out from a failover on.
- Taking the encoder's time off the arrival of each packet that states it. Only a sixth of the frames then count, so the camera followed an emptying queue later than the sound, and missed the bound.

Believing the reports of any publisher but Chromium was not built. Its `abs-capture-time` would tell it apart only after a second, and nobody has compared Firefox's reports with the truth.
