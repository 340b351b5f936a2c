# A pause in speech showed as "reconnecting"

**State:** fixed.

**Found by:** CI, where `web/test/silence.test.js` failed twice while the host took much of the CPU. A model traced it.

**How it showed:** a page went to `reconnecting` and back while nobody spoke. In a trace, packets had come in three of the last six readings before that.

**Cause:** a page sees only that bytes have come, and an owner that has gone quiet may still answer on the control channel. So after one empty reading, bytes without RTP counted only once the channel had been idle for 500 ms.
Signs of life come every 90 ms or later and readings every 100, so an empty reading is ordinary. One frame of signalling just after it made up the 600 ms, unless RTP or a report came meanwhile. In a pause, sound has a packet only every 400 ms.

**Fix:** a frame of the channel explains one packet at most: itself, or its receipt. More packets than that are a sign of life (`explains` in `web/sdk/connections/channel.js`). Where a browser counts no packets, a reading counts as one.

In Chromium, a listener's link was cut for 220 ms while the speaker sent nothing, and the listener then changed a view. That showed `reconnecting` 13 times of 14 before, and 5 times after, side by side while the host took two fifths of the CPU.
The three of those five whose traces were read had real gaps in their packets. With no such pause in the sound, the two versions did not differ.

**Cost:** a receipt that is on its way when an owner's media stops may count as one last sign of life.

**Test:** "a late sign of life beside a little signalling is no silence of an owner with no media to send" in `web/test/relays.test.js`, in virtual time.

**The browsers' test was wrong as well.** When the host took 60% of the CPU, traces also had 600 ms with no byte at all, and `reconnecting` is then right.
`silence.test.js` now excuses one only if the host took 300 ms of the last second from one of its cores. It waits until it has seen 6 s, and so a whole pause, with no such excuse.
With random stops of 30% of each process's time, that test also fails on a clipped word or for want of copies. That was not traced.

**What failed:** the first fix counted readings in place of packets. One message and its receipt are six frames, which outlasted the 500 ms.
A muted class does not show the bug, since it takes 2 s of silence to interrupt a lesson in which nobody sends.

**Since then:** a run that needs such an allowance [has no verdict](../testers-of-fixes-stolen-time.md), and none is made on a host that steals nothing.
