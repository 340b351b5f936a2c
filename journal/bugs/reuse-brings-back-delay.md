# A kept connection brings back the delay of its last epoch

**State:** fixed for sound, and open for the picture. It came with [kept connections](moves-in-a-row.md), and has stayed within the 3 s. A fix for both was taken out because it broke the 3 s.

**Found by:** a model-run outside test of that fix, in about 230 relay faults with Chromium and Firefox.

**How it showed:** the uplinks fell to 350 kbit/s behind a deep queue in one epoch, and healed in the next. The room then returned to that relay, on clean links. Sound was back after 1.5 to 2.0 s, against 0.4 s on 4f52032, for 4 of 4 listeners.
The picture ran 0.8 to 1.1 s late, and was still 0.3 to 0.5 s late after 20 s. With no queue, sound took 0.55 s. With a fault that is slower to detect, it might have passed 3 s.

**Cause:** a receiver keeps its history of delays while the connection rests. By the browsers' statistics, the sound's buffer aimed at 0.9 and 1.2 s in the first second of the reuse, and at 40 to 80 ms on a new connection.
A video receiver has a history of its own: with only the sound's cleared, the picture still waited 0.5 to 0.6 s.

**Fix:** the attempt below, for the sound's receivers alone. Sound then started with a buffer of 80 ms in Chromium and Firefox. A still screen reappeared within 1.6 s in 12 moves in a row in each. The picture keeps its history, so it may lag the sound for a while. That was not measured.

**The attempt (b5cd06b):** half a second into its rest, the SDK answers the connection's last offer again with other SSRCs, and then as it was. Both browsers then make each receiver's stream anew. Nothing is sent to the relay,
so the connection stays warm with no signalling. The SDK also forgets how long pages of slides took on it, which sized a screen's buffer.

In the case above, sound was then back after 0.40 and 0.43 s, and the picture ran 0.1 to 0.2 s late. Transforms still got their frames at 10% loss, and video still decrypted after 89,000 packets, when its numbers had wrapped.
At 15% loss, 15 faults soon after a takeover gave 30 resumes with a median of 1.23 s and a worst of 2.14 s. Side by side without the fix, those were 1.32 and 2.65 s.

**Test:** `web/test/delay.test.js` makes the sound late in Chromium and Firefox, and moves the room until it is back. Without the fix, sound starts with a buffer of 1.5 to 1.8 s, against a limit of 400 ms. No test has the picture.

**What the attempt cost:** two negotiations in the page after each move, 40 to 180 ms in all with two members, and 100 to 370 ms with eight. On clean links Firefox shows a reused connection's picture about 70 ms later, at the median of 50 moves each way.
A takeover that falls between the two answers loses its first packets. Forced, that gave pictures after 0.7 to 1.9 s. A connection that serves again before it is renewed keeps its history, as one does that never rested.

**What failed:**

- The attempt itself. A model-run outside test shared still slides with one viewer, and brought the room back to its former owner.
  - After 0.45 to 0.7 s away, the viewer kept the old page for as long as it was watched: 6 of 38 in Chromium and 8 of 28 in Firefox, against 0 of 39 each without the attempt. By inference, the only keyframe went with the old receiver, and a new one that has had no packet asks for none. We had reasoned that such a takeover only loses its first packets, which holds if more frames follow.
  - After 3 s away, Firefox showed the page after 3.2 to 3.3 s in 12 of 15, against 1 of 10. That was not traced.
  - A wrong page is worse than a second of delay. Renewing only the sound's receivers would spare the pictures, and was not tried.
- Making the m-lines inactive for a moment clears the sound's history, and not that of Chromium's picture.
- Closing a connection whose sound had waited long was not tried. It would bring back the slow third move, on just the links where that is slowest.
- The 0.25 s that reuses had added on clean links did not show in one run before the fix or in one after it, so it is only a guess that it had this cause.
- The test's first form failed 2 runs of 10, two at a time on two cores of a swamped machine, where the room did not end on the connection that it began on. Going round again in that case would have passed an SDK that loses its kept connection.
