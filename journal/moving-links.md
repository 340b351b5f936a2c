# Links whose rate moves

A model made these measurements, in `sim` unless Chromium is named. The traces are others' recordings of LTE, 3G and Wi-Fi, and are not in the project.
`deep` is a buffer of 300 kB, and `lossy` one of 60 kB with 8% loss. A tutor on a clean link and a student on the trace both send camera and sound.

## The problem

On twelve hard minutes, 6 to 7% of frames were late. The logs showed four causes:

- A downlink was paced at an estimate that was a round trip old, so each dip filled the link's queue with the large encoding, in front of the sound.
- The estimate then regrew by 100 kbit/s a second, long after the link was back.
- A stall of the uplink stopped the reports, and so the picture on a sound downlink.
- A queue of 250 ms on an uplink rested the large camera, mostly just as the link came back.

## The design

A queue that the link built by slowing down is told from one that the sender built: over 200 ms, the link carried under three quarters of what it had carried before. A steady link cannot do that, however small it is.
One move brings the cover. A move with a queue of 150 ms, or a second within 15 s, makes the link *restless*, which brings [the window and the margin](../docs/repair-rules.md#links-that-move).

The relay starts the cover itself, since its word on a link reaches the viewer only every 2 s. The SDK merges the two encodings once they have come side by side for 1.5 s.

## Results

Late frames %; late audio %; frozen %; kbit/s. The rules were tuned on six of the twelve and on twelve other minutes, with seeds 1 to 4. The last changes were also checked on all twelve, with seed 21.

| Traces | | Before | After | Target |
| --- | --- | --- | --- | --- |
| The twelve, seed 78 | `deep` | 6.2; 8.4; 3.9; 959 | 2.8; 6.4; 2.7; 953 | 3% late, 880 |
| | `lossy` | 6.8; 8.3; 10.0; 752 | **4.3**; 6.9; **6.7**; 803 | 4% late, 6% frozen, 700 |
| 24 minutes that no tuning saw, seed 77 | `deep` | 4.2; 5.4; 2.9; 1,185 | 2.4; 4.2; 2.2; 1,110 | |
| | `lossy` | 4.3; 4.7; 6.6; 956 | 3.3; 4.1; 5.1; 980 | |

85 lessons on steady links, clean or with up to 15% loss, had the same figures before and after. Hard schools and downloads moved by 0.1 at most.

Chromium ran two of the twelve, once each with `deep`, on four cores of a busy machine. That build took a link for restless during its first long queue, and not after it.
The old build's encoders made only 22 to 28 frames a second, against 29, so the comparison is rough. Shown late %; frozen %; concealed %; mouth to ear at p95, ms; dB:

| | Before | After |
| --- | --- | --- |
| LTE, the tutor's picture | 2.0; 4.1; 3.1; 375; 39.7 | 1.0; 1.1; 3.2; 365; 39.0 |
| LTE, the student's | 15.0; 6.8; 19.5; 490; 35.7 | 3.5; 2.9; 8.1; 415; 38.7 |
| Wi-Fi, the tutor's | 3.4; 3.4; 7.6; 365; 37.8 | 1.6; 2.1; 6.1; 390; 38.4 |
| Wi-Fi, the student's | 4.6; 2.4; 10.4; 410; 40.7 | 4.2; 1.8; 10.2; 410; 41.5 |

## What each rule gains

Most rows are from a regression over 50 to 100 runs on the tuning traces, each with a random half of the rules on. The rest are single runs without the rule. Points of late frames on `deep`; the same on `lossy`; kbit/s on `deep`. Under 0.1 is noise.

| Rule | Change |
| --- | --- |
| The cover, alone | −1.6; 0; −56 |
| A window on new packets, with the cover | −0.3; −0.3; −5 |
| The window on resends too | −0.2; −0.5; 0 |
| A slack of 10 ms in the window, and not 60 | −0.15; −0.3; −7 |
| No keyframe while it is full | −0.1; −0.1; −1 |
| Its backlog lowers no rung | −0.2; −0.2; −4 |
| No hold of video in a silence | 0; −0.45; +6 |
| The estimate follows packet trains | **+0.45; +0.7; +88** |
| An uplink filled to 0.65, and not 0.85 | −0.3; −0.2; −17 |
| Its limit falls while it is silent | −0.2; −0.1; −3 |
| No large resends, or keyframes, into its queue | 0; −0.2 each; 0 |
| A lossy link's cover is sent twice | 0; −0.2; +2, and 0.5 less frozen |
| No jam for an uplink's queue | +0.15; 0; +10, and a quarter less time on the small picture |

Following the trains is what pays for the cover and the margin. It is safe only behind the window: given to clients with no cover, it made 9.7% of frames late on a link that twelve shared.

## What failed

The patches [`moving-link-rules`](variants/moving-link-rules.patch) and [`moving-link-levels`](variants/moving-link-levels.patch) have the two builds in which the rules were tried, each behind a switch.

- **Every rule from the first move.** A link that swings between two rates every 10 s fell from 657 to 504 kbit/s. Its 10 s are steady, and the rules for a fall suit it better. Hence two levels.
- **The window during a link's first long queue** had 2.3 and 4.1% late on the twelve, for 2.7 and 4.4. But a route that grows looks the same until the queue fails to drain, and some viewers were left on the small picture.
- **Moves in a connection's first 10 s.** After a takeover, 18 viewers behind one link took each other's queue for a move, followed its trains, and offered it 1.7 times its rate.
- **The window beside small tiles,** which pass it. In a class of five with one such link, late audio rose from 1.8 to 2.6%, and from 6.9 to 8.3%. Such a viewer now gets only the cover, and gains little.
- **A margin that follows the link's recent lows** gained 0.1 to 0.3 points for 20 kbit/s, about what a lower fixed margin gives, with four more constants.
- **More insurance under the window** cost 0.4 points on `lossy`, for the large encoding or through a queue. Less, in a silence, cost as much.
- **A floor of 300 kbit/s, a longer wait for the cover's repair, and longer patience for the large encoding** gained nothing.
- I expected a restless link to need no ladder. One that fell to 115 kbit/s and stayed there had 42% of its sound late, since the cover passes the window. So a queue of 400 ms that lasts ends the window.

## What is worse, or still missed

- A fast link that had moved and then fell far made about twice as much sound late as before, [until the sound got thinner](#thin-sound-and-more-margin-under-loss). [A later test](testers-of-moving-links.md) changed when the window ends and how large it is, and has newer figures.
- On a made-up random walk between 250 kbit/s and 6 Mbit/s, the downlink's rate doubled and late frames fell from 4.3 to 0.7%, but late audio rose from 2.7 to 5.3%, and frozen time from 1.9 to 3.9%. The uplink's late frames fell from 10.6 to 1.5%, at half the rate.
- `lossy` misses both targets narrowly. In its worst spells the link carries little more than the sound, and a repair behind that queue is past the age limit.
- A link's first dip meets none of this, so the sound still takes about 5 s to recover from a single one. Concealment is over 6% in three of Chromium's four views.
- TCP is left out, and stale sound on lossy TURN [is as it was](links-tested.md#finds).

## Thin sound, and more margin under loss

A later pass took up `lossy`, and the second fall. [`restless-link-trials`](variants/restless-link-trials.patch) has every trial behind a switch, on commit f56a07b1, with a log of one lesson.

**The second fall.** The log showed 30 kB going into the link in the first 0.7 s, which no window can prevent. The harm was in the draining: sound of 91 kbit/s leaves 24 of a link of 115, so that took 10 s.
Before the window, the first dip had simply left the publisher slow. A *first* fall to 115 kbit/s was worse than either, with 38% of the sound late. So the cure is in the sound's own rate, and not in the window:

- While a downlink is under 330 kbit/s or an uplink under 200, and for 20 s after, microphones send 20 kbit/s with no copies, which is 47 on the wire. With loss they send 16 with one copy.
- A restless link under 400 kbit/s with a queue of 150 ms is sent no video.

Late audio %, in eight lessons each:

| | 8,000 to 140 | 8,000 to 115 | 3,000 to 115 | 8,000 to 210 | A first fall to 115 |
| --- | --- | --- | --- | --- | --- |
| Before | 13.0 | 26.9 | 12.1 | 9.0 | 37.9 |
| Thin sound alone | 10.5 | 12.5 | 3.9 | 6.5 | 16.8 |
| A window of 0.7 alone, which costs `deep` 49 kbit/s | 10.1 | 21.5 | 11.1 | 6.6 | 37.9 |
| **Thin sound, and no video into a clogged link** | 6.9 | 10.3 | 4.7 | 4.1 | 16.8 |

With 8% loss as well, a fall from 8,000 to 115 still has 38% late, as before, and one to 140 has 23% for 38.

**`lossy`.** Most of its freezes are a cover that broke: behind a queue of 300 ms, word of a loss comes after the age limit. Points of late frames; points of frozen time; kbit/s. Under 0.15 is noise.

| Rule | Change |
| --- | --- |
| A lossy link keeps 0.7 of its window and of both margins | −0.55; −0.75; −82 |
| Thin sound | −0.2; −0.25; 0 |
| No blind copies of sound or the large camera, no probes, no NACKs for sound into an uplink's queue, and the cover's NACKs repeated through it | Together −0.15; −0.2; +4. Each alone is noise. |
| The window outlasts a thin spell twice as long | −0.1; −0.1; 0 |

Late frames %; frozen %; kbit/s. Seed 5 had 4.6; 7.2; 796 on `lossy` before, and 2.6; 2.8; 923 on `deep`. With the last build and seed 41, which nothing was tuned on, `lossy` has **4.0; 6.1; 726** and `deep` 2.75; 2.8; 933.
Four other seeds had 3.7 to 3.8 and 5.9 to 6.0 just before the uplink's threshold was lowered. So `lossy` sits on its targets of 4 and 6, with no room to spare.

### What lost

- **A window that never ends on a lossy link** gained 0.1 more of each. But a lasting fall to 210 kbit/s then had 25% of its sound late, for 7.
- **The lower margins on every link** took `deep` to 840 kbit/s, under its target, for 0.15 points.
- **Thin sound from 400 kbit/s** caught the link of `swing-av1`, whose late audio rose from 0.22 to 0.29%. From 330 on an uplink, it left room for more video behind a policer, and 2.8% of that was late, against a bound of 2.
- **A move from 60 ms** gained 0.15 points, and cut `swing-av1` from 630 to 487 kbit/s.
- **A least pace for the cover, with no hold in a silence,** gained nothing on the traces, and tripled the late sound of a fall to 210 kbit/s.
- **Restless during the first long queue** gained 0.1 to 0.3 points of frozen time. It still cannot tell a longer route.
- More copies of the cover, resting the large camera for an uplink's queue, no keyframe on a guess, and a longer wait for the cover's packets gained nothing.

### Rules that went

Each was taken out alone, and `swing-av1` was no worse: the limit on what an overflow may cut, and the backlog's part in the fill of a link's own bottleneck.
So did "a second move within 15 s makes a link restless". It mostly caught one fall twice, and without it `swing-av1` has 655 kbit/s for 619, and the traces the same. That is three constants.
Holding a fallen link's estimate to its measured rate gained nothing there either. But without it a crowd with no common network had 16% of its frames late, against a bound of 12, so it stays.
