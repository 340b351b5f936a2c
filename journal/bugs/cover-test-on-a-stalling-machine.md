# The cover's browser test failed on a machine that stalls

**State:** fixed

**Found by:** CI, which failed "in AV1, a lossy path gets copies of the sound and a cover" while its host took much of the CPU. Its message was not kept. A model then stopped each of the test's processes at random, for 20 to 300 ms at a time.

**Cause:** Four faults of the test, and none of the product. 8d1ad12d failed by the first two as well.

| It showed as | Cause | Fix |
| --- | --- | --- |
| "sending to be 1400,100; last saw 1455,45" | Stalls look like a queue, so the relay holds the camera to about 200 kbit/s. The SDK then [rightly thins a cover in AV1](../swinging-links.md), and never one in VP8. This was the commonest, and fits CI's failure in AV1 alone. | The thin rates pass in AV1, and only while the browser's own target is under the SDK's 650 kbit/s. |
| No "pictures in both encodings" | Each reading paired only the frames of one second. The large encoding waits for the sound, and was up to 1.5 s behind. | The readings add up. The bound is 4 ms, as before. |
| "sound with copies; last saw 74000", though the packets had copies | The stalls had moved the room. The test read the rate of the old connection, which rests with its track. After the planned failover it had read the old one too. | It reads the sender that is active. |
| "Input track cannot be ended" | After such a move, the test read a resting receiver's own track. | It asks the SDK for a receiver's track, in all three places. |

By reading, a move within a stall of the large encoding would fail the check of the element's size, since the next relay has sent no large frame. Such a stall is now played again, and its frames still count for steps back.

The runs that still failed met bursts in which the real host took most of the CPU, and a camera made 1 to 5 frames a second for a minute. So `until` now leaves stolen time out of its patience, up to 150 s. With no steal it is as before.

| The case in AV1, three or so at once on six cores, of which the host took 2 to 70% | Each process stopped for | Failed |
| --- | --- | --- |
| Before, on 8d1ad12d | 20% of the time | 2 of 2 |
| Before | 20% | 3 of 3 |
| Before | None | 2 of 4 |
| With the four fixes | 15% | 5 of 7, all in such bursts |
| With `until` too, and two at once | 15% | 0 of 8 |

The host's share differed between the rows, so they compare only roughly.

**Test:** `web/test/cover.test.js`. With a failover put in before the loss, the old reading of the sound's rate failed, and the new one passed. `publisher.test.js` has the thin cover's rule in virtual time.

**Cost:** In AV1 the test no longer notices a relay that keeps a camera under 650 kbit/s for a minute at 8% loss. In VP8 it never did.

**What failed:** The change in how capture times are dated was the first suspect. But twins' stamps agreed exactly in every run, and no picture stepped back.

**Since then:** a run that needs such an allowance [has no verdict](../testers-of-fixes-stolen-time.md), and none is made on a host that steals nothing.
