# A paper can stall at 15% loss on a slow device

**State:** open.

**Found by:** a tester, which was a model, in `web/test/document.test.js` on four busy cores. See [its notes](../testers-of-watches.md).

**How it showed:** with both links at 15% loss, the paper stayed near one frame a second for 38 to 60 s. Of 67 frames in 40 s, nine were keyframes.

**Cause:** a loop of slow keyframes. On a viewer's link that the relay takes for thin, a keyframe that follows a lost one is limited to 300 kbit/s, of which the paper gets about 130.
One of 720 lines is still 35 kB, passes the age limit with its repairs, and is lost too. A downlink of 700 kbit/s shows it at will.
On the usual link that limit came for 2 s at a time. That busy cores prolong it, by a false cut of the estimate, is a guess.

**A way out:** [a variant](../document-camera.md#a-loop-of-keyframes) gives the paper fewer lines after two such keyframes.

**A late resume needs no loop:** on four overloaded cores, where a frame takes 100 to 200 ms to encode, 5 resumes of 27 ended their last gap of 600 ms after 3 s. The worst took 4.5 s.
On eight idle cores, four of four took under 0.9 s. In a full run on a crowded machine, one took 3.2 s.

**Test:** none that shows it every time. That file's check of the resume keeps its bound, and can fail on a slow machine.
