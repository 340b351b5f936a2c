# Chromium resent audio with other bytes under one SRTP index

**State.** fixed

**Found by.** journal/stand-ins.md noted it, and a model-run outside test showed it on the wire.

**How it showed.** 29 of 29 of Chromium's audio resends had another send time and another tag under the same index. With GCM, two such packets give a bystander the key that signs.

**Cause.** The offer had both NACK and `abs-send-time` on published audio. Audio has no RTX, and Chromium stamps each copy anew.

**Fix.** Published audio is offered no `abs-send-time`, so a resend is the same bytes. The uplink's estimate takes its delays from video, counts audio's bytes with the next video packet, and forgets a queue after 300 ms with no video. The Go client and the stand-ins send as Chromium now does.

**Test.** `TestPublishedAudioHasNoExtensionThatAResendWouldChange`. It also allows `abs-capture-time`, which [recordings need](recording-briefly-out-of-step.md). On the wire, all of 681 audio packets that Chromium repeated had their first bytes, and 266 of them had that extension.

**Cost.** The estimate has no samples between the frames of a still screen. In `sim`, over six seeds: `slides-on-small-uplink` has a page p99 of 6.3 s against 5.7 s, and `slides-up` 3.8 keyframes a minute against 3.2. `thin-uplinks`, `small-uplink`, `up-small`, `up-thin` and `up-choked` moved by about 1% of their rates or less. Every bound holds.

**What failed.** The fix first landed with `standin.test.js` broken, which timed audio by those stamps. It now counts audio between two stamps of video. Offering no NACK for audio would also cure it, but would leave the uplink's audio with no repair. Send times from RTP timestamps were not tried: they follow another clock, and jump at a mute.
