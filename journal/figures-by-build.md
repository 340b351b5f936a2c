# The builds behind the figures

[Performance](../docs/performance.md) gives each figure once, and names builds by version. This entry keeps their commits, and the comparisons with version 0.2 (bcdecc3), as they were written then.

| Figures | Build |
| --- | --- |
| Cameras in the viewer | f44d1b9 |
| Slides, repair in `bench`, yardstick's cost, small tiles | ea9b7f2 |
| Storms in `bench`, `capacity-faults`, the whole of `share-of-peak` | fcaff98 |
| Yardstick's repair; its storm | 86aafdc; d7f1f19 |
| The soak | 001616f |
| Ten times the load | 3bc0f93 |
| `failover`; `in-turn` | 48f9ea8; fc8bce0 |
| `cut-out`, `join-then-fault`, `takeover-then-kill` | 1fc6ab4 |
| The other scenarios of faults | 38a3309 |
| Overload | ce391a4 or earlier |

In `failover`, bcdecc3 had a median of 0.46 to 0.49 s and a worst of 1.2 to 1.6 s, and 1.65% of its frames were late against 1.9%. The difference is in faults of the store's leader.

## What a student sees

Real Chromium 156 on the SDK, with default settings, measured by [tools/viewer](../tools/viewer/README.md), which defines the cells and the figures. Each row is the mean of seeds 201 to 206,
of 50 s each, and no run is left out. Nothing was tuned on those seeds. Each run had an 8-core AMD EPYC virtual machine to itself. The present build is f44d1b9. The release before it, bcdecc3, played seeds 101 to 106.

    node tools/viewer/play.js --seeds 201,202,203,204,205,206 a b g h e d c f
    node tools/viewer/play.js --seeds 201,202,203,204,205,206 --label vp8 --vp8 a b g e f

A computer's Chromium sends its camera as AV1. [Any other camera, and one whose viewer lacks AV1](../docs/browser-sdk.md#browsers), has VP8. **About 2 dB of each AV1 figure are the codec's,** as `f` shows, and 6.5 dB in `e`.

Entries are frozen %; concealed audio %; PSNR in dB; large keyframes a minute. A figure is **bold** if it misses its target by more than 0.3, 0.1, 0.2 or 1 of those units. Rows for both legs pool the two directions.

| cell | bcdecc3 | now, AV1 | now, VP8 | target |
| --- | --- | --- | --- | --- |
| `a`: 15% loss on the viewer's leg | 5.6; 2.8; 38.8; 22 | 0.3; 0.2; 41.4; **3.2** | 0.4; 0.2; **39.4**; **4.8** | 0.2; 0.3; 40.1; 2 |
| `a`: on the publisher's leg | 5.1; 3.1; 39.3; 9.8 | 0.6; 0.2; 42.3; 0 | 0.4; 0.3; 40.5; 0 | |
| `b`: on both legs | 10.7; 4.6; 38.0; 27 | **1.0**; 0.4; 41.1; 3.1 | **0.82**; 0.4; 38.9; 4.5 | 0.5; 0.7; 39.1; 4.5 |
| `g`: 15% at a round trip of 150 ms, on the viewer's leg | 10.8; 4.4; 37.5; 44 | 0.5; 0.3; 39.6; **10** | 0.5; 0.3; **37.9**; **12** | 0.3; 0.3; 38.9; 7 |
| `g`: on the publisher's leg | 19.4; 7.4; 37.6; 33 | 0.5; 0.2; 42.3; 0 | 0.5; 0.3; 40.2; 0 | 1.8; 0.5; 39.1; 2 |
| `h`: 8% at 120 ms, on both legs | 3.3; 3.2; 39.6; 9.4 | 0; 0.1; 42.4; 0.4 | | 0.1; 0.2; 40.4; 0.6 |
| `e`: an uplink of 800 kbit/s | 5.7; 3.4; 31.4; 7.6 | 0; 0; 40.3; 0 | 0; 0; 33.8; 1.0 | 0; 0; 33.6; 0 |
| `d`: a class of four on 2.5 Mbit/s, the tutor | 0.3; 0.2; 37.6; 1.2 | 0; 0; 42.9; 0 | | Under 0.5% frozen, at 40 dB |
| `d`: the classmates | 91% frozen | 0; 0; 37.9; 0 | | Under 0.5% frozen |
| `c`: 8% on both legs | 0.3; 1.3; 40.8; 0.9 | 0; 0.1; 42.6; 0.2 | | No worse |
| `f`: no loss | 0; 0; 41.0; 0 | 0; 0; 42.9; 0 | 0; 0; 41.0; 0 | No worse |

Freezes and concealed sound have fallen to about a tenth or less at 15% loss. **With AV1 every target of sharpness and sound is met. Keyframes miss theirs in `a` and `g`, and freezes in `b`. With VP8, sharpness also misses in `a` and `g`.**

- A broken chain seldom freezes a camera, but it costs a keyframe and time on the small picture. With AV1 that is 2.7% of the time in `a`, 3.0% in `b` and 7.8% in `g`. With VP8 it is 4.3, 5.7 and 11%.
- What breaks chains is several bursts within the age limit, on a link that is only twice the media, and in `g` also the budget. [The journal](broken-chains.md) counts the causes.
- Most of the frozen time in `b` is seven stalls of 0.4 to 0.8 s, in which neither encoding moved. Single streams range from 0 to 3.2%.
- No picture stepped back in time. Viewers were shown 28 to 30 frames a second, and AV1 stayed at 720 lines in every run. In `d`, bcdecc3's four browsers were short of CPU, which lowered its tutor's PSNR.

The viewers' links lost 16.3% in `a` and `g`, where the mean is 15, and 13 to 19% in single runs. A mean of six is good to about 0.4 points frozen, 0.4 dB and 2 keyframes.

In `takeover`, a kill with the tutor on 500 kbit/s up, one run with AV1 was frozen for 2.2% of its 50 s. With bcdecc3 it was 26%, on two seeds.

### What it costs

From the same runs, as bcdecc3 → AV1, with VP8 in brackets. Rates are of the tutor's stream, with everything else on those links. CPU is in % of one core. The relay's is that of a whole idle node with one room. The
page's is the student's whole browser, which also sends a camera and judges each frame. The machines' speeds differ by up to a factor of two, but AV1 and VP8 ran on the same ones.

| cell | median delay, ms | down, kbit/s | up, kbit/s | relay's CPU | page's CPU |
| --- | --- | --- | --- | --- | --- |
| `a`, the viewer's leg | 291 → 276 (284) | 2,527 → 1,859 (2,498) | 1,708 → 1,271 (1,789) | 17 → 18 (16) | 123 → 193 (141) |
| `b` | 387 → 352 (367) | 2,473 → 1,855 (2,448) | 2,073 → 1,647 (2,279) | 16 → 17 (17) | 114 → 190 (139) |
| `g`, the viewer's leg | 420 → 375 (395) | 2,657 → 2,047 (2,845) | 1,712 → 1,269 (1,796) | 14 → 17 (17) | 108 → 185 (139) |
| `g`, the publisher's leg (the student's stream) | 382 → 362 (370) | 1,586 → 1,193 (1,656) | 2,067 → 1,782 (2,451) | | |
| `h` | 380 → 348 | 2,477 → 2,216 | 1,936 → 1,803 | 15 → 16 | 118 → 176 |
| `e` | 158 → 153 (169) | 499 → 733 (741) | 601 → 740 (748) | 15 → 15 (15) | 121 → 138 (131) |
| `d` | 243 → 155 | 2,151 → 2,109 | 1,535 → 1,698; a classmate 1,546 → 226 | 15 → 16 | 154 → 118 |
| `c` | 275 → 258 | 2,003 → 1,724 | 1,947 → 1,749 | 17 → 17 | 137 → 173 |
| `f` | 109 → 100 (93) | 1,693 → 1,689 (1,694) | 1,698 → 1,695 (1,700) | 16 → 16 (15) | 127 → 151 (120) |

**AV1 costs the page a quarter more CPU than VP8, and over a third more on a lossy path.** Yet on four busy cores it [kept 29 to 30 frames a second at 720 lines](av1-cameras.md#who-sends-it), where VP8 did not.
On a lossy path Opus runs at a lower rate, to make room for its copies. Concealment counts samples, and nobody has listened to the result.

### Slides

The same harness and machines, with seeds 501 to 506 on ea9b7f2. Both members play AV1, unless a row says VP8. The figures of bcdecc3 are of other seeds: six for the first two cells, and two for the others.

    node tools/viewer/play.js --seeds 501,502,503,504,505,506 aslide bslide gslide vslide eslide fslide beside aslidetakeover
    node tools/viewer/play.js --seeds 501,502,503,504,505,506 --vp8 aslide bslide

| cell | bcdecc3 | now | target | median delay, ms | down; up, kbit/s |
| --- | --- | --- | --- | --- | --- |
| `aslide`: 15% loss on the viewer's leg | 25; 3.0; 37.7; 13 | 0; 0.2; 45.0; 0 | 1.8; 0.3; 41.2; 1 | 456 | 595; 449 |
| `bslide`: on both legs | 43; 5.5; 35.4; 18 | 2.0; 0.5; 44.9; 0.8 | 3; 0.7; 40.5; 1.5 | 502 | 649; 561 |
| `gslide`: 15% at a round trip of 150 ms | | 0.9; 0.1; 45.0; 0.6 | | 500 | 709; 475 |
| `vslide`: 1 Mbit/s with 2% loss | 45% frozen at 34.4 dB | 2.4; 0.6; 43.7; 0 | | 415 | 352; 386 |
| `eslide`: an uplink of 800 kbit/s | | 9.7; 0.3; 41.2; 0 | | 437 | 313; 355 |
| `beside`: with a camera, on 1.5 Mbit/s | 23% frozen at 36.6 dB | 0.9; 0; 45.0; 0 | | 431 | 411; 419 |
| `fslide`: no loss | | 0; 0; 45.1; 0 | | 222 | 299; 365 |
| `aslide` in VP8 | | **3.4**; 0.2; 41.1; 0.8 | 1.8; 0.3; 41.2; 1 | 474 | 1,103; 730 |
| `bslide` in VP8, five seeds | | **9.4**; 0.6; **40.0**; **3.1** | 3; 0.7; 40.5; 1.5 | 496 | 1,248; 1,056 |

- **The targets are met only in AV1.** One member who lacks it, such as the Go client or an earlier SDK, brings VP8's figures to the whole room. Single runs in VP8 range from 0 to 15% frozen. One was left out, because other work shared its machine.
- Slides have no cover, so a broken chain freezes them for about a second. Single runs of `bslide` range from 0 to 4.9%.
- What is left in `vslide` is a stall of about 0.27 s at each page. In `eslide` it is the page's 0.6 s on the uplink, and the frames that the encoder then drops.
- The camera in `beside` froze 0.2%. After the kill in `aslidetakeover`, the longest gap was 0.3 to 1.8 s.
- A joining student's first picture takes 1.6 to 2.7 s, against 1.1 s in VP8. The student's browser, which also sends its camera in AV1, uses 163% of a core in `aslide` against 125%.
  [The journal](av1-screens.md#what-it-costs) has the time to encode slides, scrolling text and a film.

In one run of a class of eight, with the students' microphones off, a student on 1.5 Mbit/s saw all seven others move, each under 0.5% frozen. All were on their small encodings, the tutor too.
