# Screens in AV1

## The problem

After [the rules for slides](slides.md), real Chromium still froze 3.7% of the time at 15% loss, 6.5% with loss on both legs, 36% on 1 Mbit/s with 2% loss, and half the time from an uplink of 800 kbit/s.
Each freeze of a run was matched with the relay's log of that screen's packets. On the thin links, over half of the frozen time was frames that the *encoder* had dropped, and most of the rest was the page's own time on the link.
No rule of the relay's reaches either. Both come from the bytes: a page of 82 kB, and then 500 kB more to make it sharp.

## The options

One Chromium 156 sending to itself, with the viewer's slides at 720p, for 20 s. "63" is `x-google-max-quantization=63` in the offer, which lets a page leave at the coarsest quantizer. Freezes of 3% or less were the machine's load.

| Codec | A page, kB | Its first picture, dB | Mean dB | kbit/s | Encoding, ms a frame | At a limit of 600 kbit/s: frozen %; dB |
| --- | --- | --- | --- | --- | --- | --- |
| VP8 | 82 | 23 | 42.2 | 494 | 7.7 | 16; 36.9 |
| VP8, 63 | 55 | 21 | 41.3 | 509 | 7.0 | |
| VP9, which ignores 63 for a page | 60 | 24 | 43.4 | 382 | 4.6 | 0; 38.0 |
| AV1 | 93 | 38 | 45.7 | 177 | 3.3 | 5.6; 44.4 |
| **AV1, 63** | 53 | 27 | 45.1 | 185 | 3.7 | 0; 43.4 |
| AV1, 63, with the hint `motion` | 181 | 31 | 44.1 | 378 | 6.6 | |

AV1 has tools for text, which Chromium switches on for the hint `detail`. VP8 was left as it is: its parameters must be the same on every m-line, so 63 would also have applied to cameras, and it costs 0.9 dB.

The relay cannot transcode, so AV1 is asked for only while every member plays it, by the rule that [redundant audio](audio-copies.md#who-gets-red) had. The publisher changes codec under the same SSRC.
A second sender for the others would have doubled a tutor's uplink at every page.

## What it gained by itself

The viewer's cells, one or two runs of 100 s each, paired by seed. The student sent no camera. Entries are frozen %; dB; kbit/s down.

| Cell | VP8 | AV1 |
| --- | --- | --- |
| 15% on the viewer's leg | 0.2; 41.3; 929 | 0.8; 45.1; 550, of three runs |
| The same at 150 ms | 6.1; 40.7; 1,254 | 0.8; 44.9; 650 |
| No loss | 0.2; 41.4; 586 | 0.2; 45.1; 299 |
| Beside a camera on 1.5 Mbit/s | 5.7; 41.1; 702 | 3.9; 45.3; 411 |
| 1 Mbit/s with 2% loss | 35; 35.1; 610 | 6.8; 40.2; 326 |
| 800 kbit/s up, on other seeds | 54; 31.4; 455 | 12.8; 42.4; 329 |

A single run holds few breaks, so the first two rows say little of freezes. [The figures](../docs/performance.md#what-a-student-sees) have means of six.

## What it costs

Sender and viewer together on one core, with Chromium told that it has one. Entries are frames a second; milliseconds to encode one; to decode one.

| Shared as a screen | VP8 | AV1 |
| --- | --- | --- |
| Slides, 720p at 15 | 14.9; 7.8; 2.2 | 15.0; 5.7; 1.0 |
| Scrolling text, 1080p at 15 | **0.8**; 54; 26 | 13.2; 34; 6.9 |
| A film, 720p at 30 | 30.0; 11; 3.1 | 29.9; **21**; 3.0 |
| The same with the hint `motion` | 30.0; 14; 3.0 | 30.0; 17; 3.7 |

A film takes twice the time to encode, so a machine half as fast would lose frames where VP8 does not. My first run pinned Chromium to one core of eight, and VP8 made 3 frames a second: its threads wait for each other by spinning.

A joining student's first picture came about 0.8 s later than in VP8, with their own camera in AV1 too. I did not find out why. A keyframe can be 124 kB, more than VP8's, and is often followed by a frame of 40 to 90 kB. A still screen also earns a third of the tokens, which [needed a rule](slides.md#after-av1).

A still board showed in Chromium and Firefox 1.1 to 1.4 s after a member without AV1 began to join, and within 0.9 s of a kill in either codec. Fifty changes of flat black and white bars left none stale.
