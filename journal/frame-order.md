# One rule for the order of a camera's frames

## The problem

A model-run survey in Chromium saw the picture step back by up to 17 frames, in seven of nine runs on a swinging link and in both runs over TURN at 2% loss.
[An earlier fix](bugs/cover-steps-back.md) had closed the steps inside the cover. We played the last release again in `tools/viewer`, and looked at each step's size of picture and the element's count of frames, which starts again with a new track.
It stepped back in two of three runs of `school2`, and in none of four of `swing8`. So we did not reproduce the survey's rate on the swinging link.

There were two causes.

1. **Most changes of encoding never went through the cover.** With no loss measured, as on TCP, or before the relay had told the offset, the element was given the other receiver's track.
   That was decided by which receiver had had a frame last, and not by when the frames were captured. Both steps that we saw were such changes. Two tables of waits, `isPast`, a frozen element and a rule to stay on the large encoding each patched one case of it.
2. **Whoever joined first had no arrival times for the next person's large encoding.** The first offer has an idle m-line, which fires no `track` event. Chromium bypasses a transform that is set after the task which made the receiver.
   The cover then believed the relay's offset alone. A trace of the worker showed this: 1,400 large frames decoded, and none seen arriving.

## The rule

A frame is shown only if it was captured after the one on screen, by every witness. The element moves only between a cover and the encoding which that cover shows at the time. All other changes happen inside the cover.

At first the witnesses were the relay's offset and the frames' own transits, which decided alone while there was no offset. [One exact witness](#one-exact-witness) has replaced them.

| Option | Verdict |
| --- | --- |
| Every camera goes through a cover from its first frame | The simplest. But every clean lesson would pay for it, which is 0.36 of a core in Firefox, and a failover's first picture would wait for one more step. Not built. |
| **A cover is made at the first sign of a second encoding, and is told the frame on screen** | Chosen. A small tile leaves it again, once it shows the small encoding. |
| The `abs-capture-time` extension | We expect it to carry the same translated clock that parts after a hiccup. Not built. |
| The relay tells an offset from sender reports alone | It still comes late: in the traced case the change was over 3 s before the offset came. So it cannot replace the transits. [Built later](#a-sender-that-is-short-of-cpu), for another reason. |

## What failed on the way

Each version was played in Chromium. The first is in the history as "Order a camera's frames by one rule".

| Version | Steps back | Why |
| --- | --- | --- |
| The cover learns transits only from when it is made, and trusts them once one frame is no quicker than the last. | 4 of 6 runs of `school2`, by three frames | A large encoding came back behind TCP's queue. Its transit rose once by jitter while it was still about 100 ms over its floor, and that passed for steady. |
| The same, in the tutor's view of `swing8` | None, but 13.6% frozen in three runs, against 10.3% | Cause 2. With no arrivals it took the time of decoding, so the cover began a buffer's length late. |
| Each receiver keeps 900 transits from its first frame on, and a new large encoding must be steady for four frames. The offset is taken to be out by 450 ms at most. | None in 4 of `school2`. One in 5 of `swing8`, by four frames | That run had no trace. Our reading, which a test in virtual time reproduces: a full uplink held the small frames up. That put the relay's offset out, since it follows arrivals, and made all 15 recent small transits slow. |
| **No limit on the offset's error, and a small frame must also be later by the last 90 transits.** | None in 4 of `swing8`, 2 of `school2`, and one each of `a` and `b` | A sender short of CPU still stepped back: see below. |

A trace of the worker's inputs can be replayed through any merger. On the two traces with a step back, the longer memory alone removed both. On five traces, the last change altered no count of frames and no frozen time.
On two traces of `swing8` the release's merger froze 9.2 and 10.5%, and this one 9.6 and 9.5%. So the freezes there are the link's, and not the rule's.

## Figures

Means, two runs at a time on eight cores. The later builds also have other changes to the relay.

| View | Build | Runs | Frozen % | PSNR, dB | Delay, ms | Runs with a step back |
| --- | --- | --- | --- | --- | --- | --- |
| `school2`, student | The release | 3 | 1.6 | 34.4 | 149 | 2 |
| | Third version | 4 | 1.0 | 36.7 | 169 | 0 |
| `swing8`, student | The release | 4 | 9.5 | 31.9 | 298 | 0 |
| | Third version | 5 | 7.9 | 30.7 | 256 | 0 |
| `swing8`, tutor | The release | 4 | 10.3 | 30.3 | 232 | 0 |
| | Third version | 5 | 10.6 | 30.2 | 237 | 1 |

PSNR and delay follow how long the relay sent only the small encoding, which ranged from 41 to 95% of a run of `swing8`. The student's 1.2 dB may be that noise: the replays show 1 to 2% more small frames.
One run each of `b` on two cores, with both browsers starved and encoding 20 frames a second, gave 15 and 13% frozen for the last version, against 23 and 23% for the release.
**Both stepped back there:** the release once, and the last version three times, of which we inspected two. Those were by two frames, at a return to the large encoding.

When only the small encoding comes, its frames are now due at their quickest transit plus the sound's buffer. They were due 200 ms after decoding, which delayed them and absorbed no jitter.

## A sender that is short of CPU

We traced cell `b` on two cores, in VP8. Each publisher noted its encoded frames, and each viewer read the number in every decoded frame of both encodings.
That pairs about 500 twins in a view, which gives the true offset. Four views also logged the relay's figures.

| Against the truth | Finding |
| --- | --- |
| A large frame leaves the encoder after its twin by | About 10 ms at rest. While starved, medians of 80 to 500 ms, for 20 s and more, until the encoder lowers its resolution. |
| The offset by the sender reports alone | Right to 1.5 ms for 2,175 of 2,182 twins. The other seven were single frames, up to 67 ms off. |
| The offset that the relay told | Up to 318 ms out, for as long as the encoder was starved. |

So the relay spoiled an exact figure. It [corrected the reports by the frames' arrivals](cover.md#timestamps-that-disagree), and took the encoder's queue for an error of the clock.
The viewer's second witness is arrivals too, so the two were wrong together. The step back on a full uplink, in the third version above, had the same cause.

The correction had been made for a test whose camera is a canvas. Chromium's source stamps a frame by its `capture_begin_time` if it has one, as a capture device's frames do, and then both senders agree.
Only frames without it pass through the running mean that can part the clocks. We saw the agreement with Chromium's fake device, and had no real camera.

| Option | Verdict |
| --- | --- |
| The publisher pairs its own encoded frames | The idea that we set out to build. In Chromium 156 a sender's encoded frame has neither `timestamp` nor `captureTime`. The page would have only the time at which a frame left the encoder, which is behind the very queue. |
| Match the pattern of the two encodings' timestamps | Twins agree to 1 ms, so it would work with the fake device's jitter. A steady camera would match at every whole frame. Not built. |
| Correct only a small encoding that seems late, which no slow encoder causes | A full uplink causes that. Not built. |
| **The relay tells the reports' offset as it is** | Chosen. A queue misleads only the transits, and a parted clock only the offset. It needs no new message, nor both encodings at once, and the relay no longer looks at each frame for it. |

Four runs each, on the same four seeds, with both views:

| The relay's offset | Steps back out of the cover, by run | Of those, presented | Frozen % |
| --- | --- | --- | --- |
| Corrected by arrivals | 4, 26, 18, 14 | 3, 11, 3, 3 | 36 |
| **From the reports alone** | 0, 0, 0, 0 | 0, 0, 0, 0 | 24 |

Builds shared the two cores with parts of the first row's runs, so its frozen time says nothing. Two earlier runs of that rule, with a lighter trace, froze 20% and presented one step back.
The second row's encoders were starved too: in the run that we inspected, large frames lagged by medians of 200 to 330 ms for over 20 s.

The price is paid by a page that makes its own frames, once its clocks have parted. The witnesses then disagree for good, and not only until the next report.
In virtual time, an offset that is 140 ms out lengthens the longest gap at a stall from 170 ms to 187 or 210, by its sign.

## Against the release, on eight cores

Runs were played two at a time, most with the release beside ours. Our first run of each cell had the corrected offset, and the rest the reports' own. The view is the student's.

| Cell | Build | Runs | Frozen % | PSNR, dB | Delay, ms | The browser's CPU, % | Steps back in either view |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `a` | The release | 3 | 0.2 | 41.7 | 270 | 151 | 0 |
| | Now | 3 | 0.5 | 41.8 | 273 | 150 | 0 |
| `b` | The release | 1 | 0 | 40.9 | 354 | 156 | 0 |
| | Now | 3 | 0.6 | 41.0 | 352 | 155 | 0 |
| `school2` | The release | 1 | 3.3 | 37.8 | 178 | 122 | 1 |
| | Now | 2 | 0.2 | 42.9 | 232 | 131 | 0 |

Single runs of `a` and `b` ranged from 0 to 1.5% frozen, so these few show no difference, and could hide half a point.
The browser's CPU had seemed to rise from about 110 to 130%, between runs at different times. Side by side it differed by 4 points at most, either way. So the rise was not the rule's: the figure moves with the cell, and probably with the machine's load.

`swing8` compares the two offsets. Entries are frozen %; PSNR in dB; % of the time on the small picture.

| The relay's offset | Runs | The student | The tutor | Steps back |
| --- | --- | --- | --- | --- |
| Corrected by arrivals | 4 | 10.9; 31.8; 62 | 11.5; 30.0; 41 | 0 |
| From the reports alone | 5 | 5.7; 30.4; 71 | 11.1; 30.0; 44 | 0 |

The student freezes half as much, and has 1.4 dB less. A freeze on a sharp frame costs no PSNR, and single runs ranged from 28.9 to 33.1 dB, so we did not establish a cause for either.

The release's SDK played one starved run of `b` against a relay with the reports' offset, with no step back.

The harness counted steps back of 10 s where the frames' numbers went forward, and we leave those out. Two were in a run of `school15`, whose delay had passed the clip's loop. One was in `swing8` with the corrected offset, where a frame's time of display was before its capture.

## One exact witness

Two witnesses made a step back rare, but each could be wrong, and so could both. The transits also needed the worker to see each frame arrive, which made a late worker's cover late.
And `swing8` still counted a step back in 4 of 54 runs.

**Those four were probably the harness's.** Their records were not kept. The one such record that was has frames 35, 45, 47 and 49 in that order. Chromium gave three of them one `expectedDisplayTime`,
which for 47 was before its capture, so the harness took it for the 47 of the clip's last loop. Eight more minutes of `swing8`, traced in both views, had no step back.
The harness now takes the later of that time and `presentationTime`, and counts no step back where the number has just moved on.

That trace also paired 12,289 twins. The offset was right to 1 ms for all but 93, and every one of those was frame 0, which the fake device shows twice at each loop. That may also explain the seven outliers above.
So the sender's stamps are exact, and the work was to have them at once, and for every camera. The offset had come 1.5 to 1.8 s after the second encoding's first frame.

| To have them at once | Verdict |
| --- | --- |
| **`abs-capture-time` in the packets** | Chosen. Chromium 156 accepts it when offered, and lists it beside the RTP timestamp in `getSynchronizationSources`. It needs no message, so a stalled socket does not matter. It costs about 12 bytes a second. |
| **The relay tells the offset in the roster, as soon as it has it** | Chosen for Firefox 153, which declines the extension. The relay reads it from the extension too, and from sender reports where there is none. |
| Send both encodings at the start of each connection | Everyone would pay in the busiest second of a failover. Not built. |

| To make a page's own frames agree | Verdict |
| --- | --- |
| **Both senders share the track, and so one translation of its clock** | Chosen. They then share a frame rate, which [cost a cover 0.2 to 0.7 dB](cover.md#frame-rate). Cameras straight from a device keep their clone. |
| Restamp each frame so far ahead that Chromium's running mean starts afresh each time | It rests on a constant inside libwebrtc, and falsifies the track's frame rate. Not built. |

A shared track also shrinks for both senders when one gives up lines, so each is given a size and not a ratio. Our first try gave `scaleResolutionDownTo` to the small one alone, and the large one then stayed at 180 lines.

A frame of the other encoding whose order is unknown now waits. If no offset has come after 2 s of a still picture, it is shown: that assumes that no frame is 2 s on its way while the offset is missing too.
A cover that shows nothing through 3 s of frames is given up for 30 s, and the element changes tracks by the same rule.

In `swing8` the offset is now known 33 to 85 ms after the second encoding's first frame. Five runs, twelve minutes in all, had no step back in either view.

| `swing8` in AV1, frozen % of the student and the tutor | Two witnesses | One |
| --- | --- | --- |
| Seed 801, at different times and lengths | 2.8; 1.8 | 3.5; 2.1 |
| Seed 803, side by side for 4 minutes | 2.6; 2.1 | 3.4; 3.3 |
| Four traced views of the old rule, and their frames replayed through the new one, as a mean | 1.87 | 1.94 |

So the live runs froze 0.4 to 1.2 points more, and the replay hardly more. Replaying the new rule's own traces gave their live figures to 0.02, so the replay is fair to it.
Two seeds cannot tell whether the live difference is chance. With a shared track forced, one run each of AV1 and VP8 lost 0 to 0.8 dB and froze no more than 0.1 point longer.

The tests that fed the merger offsets of up to 400 ms out went with the second witness. In their place, the browser test measures that twins' stamps agree to 4 ms, with the relay's offset hidden from Chromium.

## What is left

- A browser with no cover applies the rule to what it polls ten times a second.
- The element's move into or out of a cover is not ordered frame by frame. A worker that lags the page by several frames at that moment could repeat them. We have not seen it.
- A sender with an earlier SDK and page-made frames can still part its clocks.
- Firefox has no capture times, so [arrivals must bear its offset out](bugs/wrong-offset-steps-back.md). Its steps back in long lessons were not counted. Nor were the sender reports of Firefox or Safari compared with the truth.
