# A model tested the rules for links that move

The tester was a model that had not written [those rules](moving-links.md). It played over 100 kinds of link in `sim`, and the lessons below in Chromium, against the build just before the rules.
The browsers had four cores of a busy machine, and mostly made 26 to 29 frames a second. Each is one run, so small differences are noise. The traces are others' recordings.

## Finds

**1. A link that moved and then stayed at 190 to 300 kbit/s lost up to a third of its sound.** The window kept a queue of 100 ms standing, and the large encoding's backlog lowered no rung.
After 4.5 s the estimator took that queue for a download's, and set a floor of 400 kbit/s. The queue then grew to 4 s. The builder had tried only 115 kbit/s, where another rule ends the window.
Now a link that has been full at under 400 kbit/s for a second has no window.

**2. The window stayed on with no large encoding to hold back.** It then only freed the small one of its pace and its ladder. Now it needs a camera on the top rung.

**3. On a fast link the window was no limit.** At 8 Mbit/s it held about half a second of video, all of which went into the next fall. Now it follows the media's rate, unless the link is lossy.

In `sim`, a dip of a second and then a lasting fall. Late audio %; late frames %:

| Build | 3,000 to 220 kbit/s, 2 s after the dip | 8,000 to 210, after 4 s | 8,000 to 140, after 4 s |
| --- | --- | --- | --- |
| Before the rules | 3.2; 25 | 3.3; 77 | 6.8; 77 |
| With them | 33; 63 | 34; 60 | 23; 77 |
| Fix 1 | 1.1; 2 | 18; 43 | 23; 77 |
| Fixes 1 and 2 | 1.1; 2 | 13.5; 26 | 22; 77 |
| All three | not run | 8.7; 17 | 13; 77 |

The last column [was cured later](moving-links.md#thin-sound-and-more-margin-under-loss). The reported loss at 115 kbit/s, 19% for 9.5, is mostly luck in that scenario: three seeds had 9 to 20% before the rules, and 10 to 14% with them. From 8 Mbit/s it is real: 13.5% before, 27% after the fixes.

On the twelve traces, with a seed that nothing was tuned on. Late frames %; late audio %; frozen %; kbit/s; time on the small picture %:

| | `deep` | `lossy` |
| --- | --- | --- |
| With the rules | 2.7; 6.4; 2.7; 955; 6 | 4.9; 7.1; 7.4; 802; 13 |
| And the fixes | 2.7; 5.7; 2.8; 930; 8 | 5.1; 6.8; 7.6; 799; 13 |

`lossy` misses its targets of 4% late and 6% frozen on every seed. The fixes cost it about 0.2 points of each.

## What lost

- Ending the window after any queue that stands for a second cured find 1, but froze `lossy` 0.6 points more.
- Letting the backlog lower a rung under 350 kbit/s left 10% of the sound late at 220.
- A window of just the media's rate gained 0.3 points of late audio more. But on a link of 1 Mbit/s it took the median delay from 68 to 191 ms.
- Fix 3 on lossy links too cost them 67 kbit/s, and 0.6 points of frozen time.

## In Chromium

Shown late %; frozen %; concealed %; mouth to ear at p95, ms; dB. The targets are 5; 5; 6; 500; 35.5.

| Case | Build | Result |
| --- | --- | --- |
| The six traces that the rules were not tuned on, `deep`, both views | With the rules | 1.1; 1.6; 2.9; 295; 38.8 |
| The hardest LTE trace, `onedeep` | With the rules | **10.2; 13.1; 11.6**; 415; 36.8 |
| | And the fixes | **10.9; 15.5; 11.1**; 400; 36.4 |
| | And the fixes, with no sound withheld | **40; 11.8**; 2.7; **1,295**; 36.5 |
| The hardest 3G trace, `onedeep` | With the rules | 2.3; **8.4; 8.5**; 410; **35.1** |
| That trace, `deep`, both views | And the fixes | 3.6; **8.3; 8.0**; 373; 37.3 |
| A Wi-Fi trace, `deep`, both views | And the fixes | 1.0; 0.6; 3.4; 373; 39.2 |
| Clean links, `f` | And the fixes | 0; 0; 0; 128; 41.5 |
| A dip, and then 260 kbit/s for good, `onedeep` | Before the rules, another seed | **9.3; 60; 20; 580; 30.7** |
| | With the rules | **66; 6.3; 43**; 280; **31.9** |
| | And the fixes | **10.7; 55; 19.5**; 500; **29.5** |

In that fall the picture was 1.5 s late at the median. With the fixes it stands still for half of the time, as before the rules.

Release 0.6 [concealed 4.6 and 9.9%](quality-cap.md#other-links-and-browsers) on those two traces. So the loss on 3G is gone, and **the one on LTE stays**.
Its cause is [withheld sound](stale-sound.md): played instead, it makes 40% of the frames late.

Two runs were short of CPU and have no verdict: one of `f`, and the only one of a single dip. Four of the twelve traces were not run with `deep`, and none with `shallow`.

## The edited tests

- The test of a jammed uplink fails without the ladder, and with a jam that never ends. Its old workload, a dip, no longer jams by design and had no test. It has one again.
- The stand-in makes an unasked cover at once, where the SDK waits up to 1.5 s. That flatters frozen time on `deep` by 0.14 points, and changes nothing on `lossy`.
- The SDK's new test fails with no such cover, and with one made for a handover. The test of motion fails without each of three rules, but not without the wait of 10 s after joining.
- The `dip` helper and the rest of `adapt.test.js` were only rearranged.

## Leads

- Steady links of 1 to 20 Mbit/s pay nothing. But one stall of 200 ms, or one of 130 ms every 10 s as in a Wi-Fi scan, costs 2 to 30% of the rate, with no late frame to save.
- An uplink that falls from 8 Mbit/s to 260 kbit/s behind 300 kB has all of its sound late for the next 26 s, as before the rules.
- A fall in both directions to 340 to 520 kbit/s has up to twice the late sound that it had before the rules. That was measured with fix 1 alone.
- In a fall, the estimate rises again for half a second while the queue reads as empty.
