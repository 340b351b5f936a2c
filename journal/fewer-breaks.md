# Fewer broken chains: slides, and a link that swings

**The rules in bold were chosen, but none is in the product yet,** nor is `slides_sharpen`. The browser tests have not run on them. Their code is the commit "Try rules that break fewer chains on slides and fallen links".

Entries are frozen %; concealed %; PSNR in dB; mouth to ear in ms, unless a table says otherwise.

## Was there a regression?

Six seeds of `aslide` had [frozen 2.05% against 0.63%](two-lossy-links.md#against-an-earlier-build). That is about five broken chains against two.
The same code then froze 0.89% on 18 new seeds, and 1.1% in three runs of 200 s, with 0.4 to 0.6 keyframes a minute. `sim` gave both builds the same figures on 60 lessons.
No traced break involved a rule that was added between the two builds. **So we take it for chance.** It was not bisected, and the first six seeds were not played again.

`b`'s concealment is no chance. It is the price of [the shorter audio buffer](two-lossy-links.md#what-was-tried).

9cdb8be and 2d25f60 ran through one harness on the same seeds, for 40 s, with six lessons at once on 32 cores. They ran in turn, and not alternately.

| Cell | Seeds | 9cdb8be | 2d25f60 |
| --- | --- | --- | --- |
| `a`, the viewer's leg | 3 | 0; 0.08; 41.7; 297 | 0; 0.13; 41.4; 300 |
| `a`, the publisher's | 3 | 0.2; 0.14; 42.3; 285 | 0.2; 0.08; 42.3; 292 |
| `c` | 3 | 0.1; 0.06; 42.3; 266 | 0; 0.06; 42.6; 261 |
| `e` | 2 | 0; 0.17; 40.2; 198 | 0; 0; 40.2; 180 |
| `f` | 1 | 0; 0; 42.9; 105 | 0; 0; 42.9; 110 |
| `g`, the viewer's leg | 3 | 0.7; 0.11; 39.6; 358 | 0; 0.13; 40.0; 358 |
| `g`, the publisher's | 3 | 0.6; 0.23; 42.3; 382 | 0; 0.18; 42.0; 368 |
| `bslide` | 3 | 1.8; 0.42; 45.0; 350 | 0.9; 0.31; 44.6; 330 |
| `eslide` | 1 | 9.5; 0.27; 41.7; 170 | 8.9; 0.37; 40.9; 170 |
| `vslide` | 1 | 3.3; 0.26; 43.9; 175 | 4.8; 0.17; 43.3; 180 |
| `fslide` | 1 | 0; 0.03; 45.2; 95 | 0; 0; 45.2; 100 |

## What breaks slides

A build logged each send and report. Of seven keyframes in about 17 minutes of Chromium:

| Cause | Count |
| --- | --- |
| A few lost reports passed for an outage, and a page or keyframe then waited up to 300 ms at the gentle pace | 3 |
| Three to six copies were all lost | 3 |
| No report came for 900 ms, which stops all video | 1 |

The first is likeliest just after a link turns lossy, while its mean loss is still low.
`slides_sharpen` gives the stand-in the traced frame sizes. These are keyframes a minute in `sim` at 15% loss, with 200 to 800 lessons. The storm is an outage of 300 ms for 200 lectures on one link, on two seeds.

| | Steady | First 12 s of loss | The same on 10 Mbit/s | The storm's drops, % |
| --- | --- | --- | --- | --- |
| As it was | 0.26 | 0.80 to 0.86 | 0.70 | 0.85, 0 |
| No gentle pace for a page | 0.23 | 0.49 | 0.33 | **3.2, 2.2,** with the next |
| A tenth of the accepted risk | 0.24 | | | 1.3, 0.1 |
| That, and no gentle pace for a page above 4% loss | | 0.60 | 0.33 | |
| **That, and none once a brief outage has ended** | | 0.64 | 0.38 | 0.83, 0, without the lower risk |

The lower risk therefore applies only above 4% loss. In the steady case, these gained nothing: no stop in a long silence, no holding in an outage, requests for reports after one, and insuring late first sends.

## A link that swings

In Chromium, a break in the slow time costs five seconds of climbing back from 30 dB, or about a third of a decibel of a run's mean. The student had six a minute beyond those of the falls.
The earlier model reckoned PSNR from the rate alone, and so missed that. This one starts each keyframe at 30 dB, and closes the gap by *e* in each 700 kbit.
`swing-av1` with 120 lessons, each rule alone:

| Rule | Student: dB; keyframes a minute | Tutor, dB |
| --- | --- | --- |
| None | 36.54; 10.0 | 36.57 |
| **A thin uplink is asked for reports too, in proportion to its rate** | 36.76; 8.5 | 36.52 |
| The same at the full rate | 36.82; 8.4 | 36.48 |
| **Insurance of audio and of the cover has no lead** | 36.75; 8.7 | 36.56 |
| No insurance of audio; a shorter lead for the cover | 36.65; 9.4 and 8.9 | 36.6 |
| Fill 0.92 or 0.84 of the link | 36.58; 8.7 and 36.55; 8.0 | 36.57 |
| Seven others, such as no holding, or a lead for old losses | Within 0.06 | |

The student's uplink carried only about 410 of its 600 kbit/s, and resent twice what it lost: the relay asked again while a resend still queued.
On top of the two rules, **waiting out that queue** gave the tutor 0.1 dB, and **half the room for resends** 0.1. The second alone made a tenth more audio late.

| Frozen %; the student's dB; the tutor's | Before | All four |
| --- | --- | --- |
| Another seed | 1.4; 36.5; 36.6 | 1.2; 36.9; 36.7 |
| Falls to 900 kbit/s, at 10% loss | 2.0; 37.3; 38.1 | 2.0; 37.9; 38.2 |
| 15% loss | 5.6; 34.2; 35.6 | 5.4; 34.6; 35.8 |

I first applied them to every thin link. On a steady uplink of 900 kbit/s with 12% loss, waiting out the queue doubled the keyframes. One crowd's fairness fell to 0.84, and passed again once the lead was kept there.
So all but the first apply only to a link that has fallen, and is filled.

## A seventh copy of the audio

A model of two links' bursts, with no resends, gives the % of frames of which no copy comes in time:

| Copies, in ms | If 160 is the last in time | If 180 is |
| --- | --- | --- |
| 20, 40, 80, 120, 140, 180 | 2.03 | 1.00 |
| 20, 60, 100, 140, 160, 180 | 1.49 | 0.99 |
| **20, 40, 80, 120, 140, 160, 180** | 1.36 | 0.91 |
| All nine | 1.15 | 0.77 |

The second row is worse where 140 is the last. The third costs 18 kbit/s above 10% loss.

**It failed in Chromium.** On two paired seeds of `b`, both views, the build with it and the rules above had 0.4; 0.47; 40.5; 358, and 2d25f60 had 0.5; 0.31; 40.4; 345. It was taken out.

## The rules in Chromium

`swing8` on seeds 12001, 12002, 12011 and 12012, with four lessons at once on 16 cores, and no earlier build beside them. That build still had the seventh copy.
The student's view had 0.2; 0.10; 36.6; 260, and the tutor's 0.3; 0.16; 36.9; 261. The longest stop was 367 ms. The rules for slides have no valid run in Chromium.

Six paired seeds each of `swing8`, `b` and `aslide` are void. The host withheld 25 to 45% of the CPU, encoders dropped frames, and both builds froze up to 22 and 39%.
