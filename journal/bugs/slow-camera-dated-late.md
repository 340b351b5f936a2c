# A camera whose pictures lag the sound is dated late

**State:** fixed. A lag before the first timestamp cannot be seen, and is [an assumption](../../docs/promises.md#assumptions).

**Found by:** a model tester, who compared the tests with their earlier forms.

**How it showed:** in virtual time, with pictures that always take 150 ms longer than sound to be sent, `Captured` is 120 ms late. Recordings go by it. No real webcam has been measured.

**Cause:** a camera's reports are believed only within 30 ms of its arrivals, because [Chromium may stamp a camera 150 ms early for good](../recording.md#lip-sync). Both cameras send the same packets and reports at the same times. The test's lag was cut to 25 ms with that change.

**Fix:** the relay offers `video-timing` to publishers. In it, Chromium says of about five frames a second when their encoding began and when their packets were made. The least of that time over the last seconds widens the 30 ms (`internal/client/endpoint/encoder.go`).
An encoder that slows down no longer passes for a leap of the timestamps either. Chromium 156 sent the extension in a real lesson, with times of 2 to 50 ms. No real encoder of 150 ms was played.

**Cost:** up to 16 bytes on those packets, or under 1 kbit/s an encoding.

**Test:** `TestCaptureTimesAreInStepIfASlowEncoderSaysHowLongItTakes` has the first lag and bound again. `TestAnEncoderWhoseSpeedChangesDoesNotMoveItsCamera` has the change.
`TestCaptureTimesAreInStepThoughPicturesTakeFarLongerThanSound` has no extension.

**What failed:**

- Believing the reports, which was the first design. It left one recording of five 140 ms out from a failover on.
- Taking the encoder's time off the arrival of each packet that states it. Only a sixth of the frames then count, so the camera followed an emptying queue later than the sound, and missed the bound.

## Other publishers are believed

Only Chromium stamps a camera early, and it shows itself at once: by `video-timing` on its first keyframe, or by its sound's capture times. Any other publisher's reports are now believed, and its camera gets no correction for a leap.

Firefox 153 flashed a canvas and beeped for 33 s on four cores, and its recording was exported. The table has the sound's time less the picture's, as the least, the median and the most. The builds took turns.

| Camera | Before | After | The encoder's mean time, before and after |
| --- | --- | --- | --- |
| 320 pixels wide | −90, −50, 0 ms | −90, −30, 40 ms | 22 and 17 ms |
| 1,920 wide | −180, −80, −20 ms | −120, −40, 10 ms | 61 and 41 ms |
| The same again | −190, −70, 0 ms | −150, −60, 30 ms | 37 and 31 ms |

So Firefox's reports do not date a camera early. The median gained 10 to 40 ms, though each later run also had a quicker encoder. What is left probably comes before the timestamp, since a canvas gives its frame at the next paint. That was not traced.

The three tests of Chromium's early stamps and leaps now send `video-timing`, as it does. Their bounds are unchanged.

## The page says whose timestamps they are

The whole lag before the encoder was first listed as a limit. A model tester checked that, and it holds only before the first timestamp. After it, a lag and an early stamp are the same on the wire, but not in the page.

In Chromium 156, an effect of 150 ms that keeps its frames' timestamps showed as 151 to 159 ms from timestamp to encoder. Chromium's source gives the reason: a frame that has its device's capture time is sent with just that. Any other gets an estimate, and only an estimate can end up early.
`requestVideoFrameCallback` shows which kind a track has, by `captureTime`. A camera has it, and so has an effect that passes on its timestamps. A canvas's track has none.

So the SDK looks at one picture of each new track (`web/sdk/devices/stamps.js`), and says `exact_camera` in its `state`. Listeners then believe that camera's reports, and guess no leap. With the browser stopped for 0.1 to 0.5 s every 4 s, such stamps stayed within 3 ms for 48 s. The estimates did not leap in that run either.

**Test:** `web/test/timing.test.js` has real Chromium behind such an effect. A Go program dated its pictures 54 ms before they came, and now 176 to 182 ms. `TestCaptureTimesAreInStepThoughChromiumsPicturesLagBeforeTheEncoder` and `TestAnEffectThatComesAndGoesDoesNotMoveItsCamera` have virtual time.

**Cost:** a Chromium from before `WebRtcUseCaptureBeginTimestamp` estimates a real camera's stamps too, and they are now believed. With that feature off, they were up to 21 ms out in the same run. A page that starts its camera while hidden sees no picture, and says nothing until it is shown.

**What lost:** I first had the page measure the lag, as `presentationTime` less `captureTime`, and send it as a number. That gave the same result in the browser. But it ran all lesson, sent a roster for each change, and could measure only the tracks that need no number.
