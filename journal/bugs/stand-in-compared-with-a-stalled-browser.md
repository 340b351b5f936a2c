# The stand-in was compared with a browser that the machine had stalled

**State:** fixed.

**Found by:** CI, which failed on it three times while the host took a third of the CPU or more.

**How it showed:** `web/test/standin.test.js` said that the gaps between frames deviate by 0.8 ms in the stand-in, and by 11 or 19 ms in Chromium. The bound allows ten times as much. The message of the third failure was not kept.

**Cause:** the test was wrong. It took the first five seconds with over 27 frames a second as what Chromium does. One stall of 100 ms passes that, and adds about 8 ms of deviation.
Of 24 recordings on such a host, 18 had a deviation of over 8 ms. Two more figures were as fragile:

- Chromium's fake microphone makes no samples in a stall, so audio fell as low as 41 packets a second. By its own clock it was 50.0 in all 24.
- About every ten seconds the encoder makes one frame of four times the size. In five seconds, that one frame took the spread of sizes from 0.17 to 0.29, and the bound ends at 0.33.

**Fix:** Chromium's figures come from at least 250 frames, of which neither the frame nor a neighbour was 40% of a gap early or late. Its audio is counted by its own clock.
The choice of frames does not look at the stand-in. The stand-in is measured as before, with all of its frames and its audio by send time, and no bound has changed.
[Two testers](../testers-of-fixes-stolen-time.md) found that weaker, since an SDK that stutters would pass. So the first whole recording at full rate is still compared as before, and a miss there has no verdict if time was stolen. The lower bound on the gaps is judged only there.

**Cost:** the test takes 20 to 30 s instead of 14. It cannot show that Chromium itself stalls, which it never claimed.

**Test:** "the stand-in of `client: sdk` sends as the SDK does in Chromium", in `web/test/standin.bench.js`.

**What failed:** counting audio only between the chosen frames still gave 42 to 49 packets a second, since the microphone stalls on its own thread. Asking for eight calm frames in a row left too few on a busy host.
Its comment said that a busy machine only widens Chromium's deviation, as though that were the safe side. It was the side that failed.

**Since then:** a run that needs such an allowance [has no verdict](../testers-of-fixes-stolen-time.md), and none is made on a host that steals nothing.
