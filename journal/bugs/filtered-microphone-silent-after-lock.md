# After a lock, a filtered microphone shows as on and is silent

**State:** open

**Found by:** A model tester, at a952c4fe.

**How it showed:** In Chromium, `setMicrophone(true)` resolved, both pages showed the student as unmuted, and no error came. The tutor heard nothing, also after another mute and unmute (2 runs of 2). After the student's own mute, the sound came back.

**To repeat it:** Pass `lesson.devices.microphone` through Web Audio, and give the result to `setMicrophone`. Have the tutor forbid the microphone and allow it again. Unmute.

**Cause,** by reading: `#followPermissions` in `web/sdk/lesson.js` releases the device under the page's track, which a mute does not. That track stays live, so `Device.#start` sends it again and opens nothing.
