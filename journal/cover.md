# The small encoding as a cover

## The problem

At 15% loss a few packets in each minute cannot be repaired in time. Each froze the picture until a keyframe came: 3% of the time with one lossy leg, and 8% with two.
Keyframes on a guess shortened the freezes, but 17 to 25 a minute left the picture 2 dB softer than that of a relay which asks for none.

## Options

Trials in Chromium 156 before the product had any of them, on two seeds. Entries are frozen %, PSNR in dB and keyframes a minute. Differences under 1% or 0.5 dB may be noise.

| Option | Viewer's leg | Both legs |
| --- | --- | --- |
| Resends alone | 2.8; 39.4; 18 | 9.2; 38.4; 26 |
| Keyframes only for known breaks, with no cover | 3.5; 40.7; 3.0 | 7.7; 40.2; 4.5 |
| A cover, with keyframes on a guess as before | 0; 38.8; 18 | 1.6; 37.4; 28 |
| **Both** | 0.4; 39.9; 4.2 | 0.9; 39.1; 5.1 |
| The small encoding at 70 kbit/s | 0; 40.1; 3.0 | 1.2; 39.3; 5.1 |
| The small encoding at 360 lines, which stutters | 0; 40.2; 2.4 | 1.5; 39.6; 4.2 |
| Two temporal layers as well | 0.7; 39.9; 1.8 | 1.6; 39.1; 3.9 |
| Painting only the blocks that moved from the small picture | 1.0; 39.9; 3.2 | 1.6; 39.1; 5.2 |

The cover alone leaves the blur, and patience alone the freezes. [The relay's rules](cover-rules.md) are the other half. In the product, taking the cover out raises frozen time on both legs from 1.0% to 6.2%, and keyframes from 5.6 to 23 a minute.
Its price is 100 kbit/s of the camera's 1,500, and a picture of 28 dB for 2 to 10% of the time. A frozen sharp frame scores better than that, so PSNR flatters a freeze.

Simulcast by `rid` was passed over: one keyframe request makes a keyframe on every encoding, and its SSRCs are not signalled.

## One element

| Way to swap | Verdict |
| --- | --- |
| Change the element's `srcObject` | A gap of 50 to 110 ms at each swap, and no say in which frame comes first. It is used for rare switches, where there is no cover. |
| Two stacked elements | Gaps of 0 to 67 ms, but `person.video` is one element, which pages style and move. |
| **A worker that reads both tracks and writes one** | Chosen. It decides frame by frame, and a hidden tab does not slow it. Only Chromium can. |
| Two unseen elements drawn on a canvas | Chosen for Firefox: see below. |

- **Time.** Each encoding's RTP clock starts at random. The relay ties them together by their sender reports, to about 1.5 ms. The trial let a large frame replace a small one of the same instant, and stepped back once.
  Now a frame of the other encoding must be 8 ms newer, which tolerates an offset that is 25 ms out. The page follows each new offset: a member who came back within one report would have kept the old one for good.
- **A sender who comes back** keeps their SSRCs, and starts a new clock. Half of the time it is behind the old one, and the rule against stepping back then froze the picture for good. A class with Firefox in `npm run faults` found that.
  A large frame that is 10 s out of step with the last now starts the cover's time afresh.
- **Lips.** A browser syncs only one video with the sound. Small frames are therefore held until the large one's usual time. We timed beeps and a clock drawn in the picture, three times each. The picture led the sound by
  33 ms on a clean link, 33 ms on the large encoding at 15% loss, 12 ms on the cover, and 21 ms in a small tile.
- **Failover.** A cover belongs to one connection's receivers, and ends with them. The new relay's tracks play directly, so its first keyframe waits for no message and no buffer. Loss, views and needs carry over.
  In 154 resumes at 15% loss in both browsers, the median was 0.85 s and the worst 1.68 s, against 0.90 and 1.68 before.
- **It is made at once, and stays,** since each change of the element's track costs a gap. At first it waited for the offset, and so came 5 to 11 s after the loss began. Only the request for the small encoding ends with the loss.
- **A stall of 170 ms** is the most that leaves no gap of 200 ms, which is what we count as a freeze.

## Timestamps that disagree

We took the sender reports for exact, but on one starved core the cover stepped back by 99 to 135 ms in 4 of 110 runs, and once on a busy machine of 32. The camera of that test draws the time,
so we paired the frames of both encodings by what they show. The reports were right, and the frames' stamps were not: twins differed by up to 33 ms in ordinary runs. When one camera frame was held up for 250 ms,
they differed by 124 to 155 ms for good, in two of eight connections. Chromium translates the camera's clock for each sender by itself, by a running mean that is clipped to the present. Our reading is that a late frame starts that mean afresh, and the clipping then stays.

| Option | Verdict |
| --- | --- |
| One track for both senders, so that they share a translation | They would share a frame rate too, and a cover at 30 frames a second costs 0.2 to 0.7 dB. Not built. |
| The sender pairs its frames in an encoded transform | Exact, but every video frame would pass through the worker, and it needs a new message. Not built. |
| The viewer compares arrivals | A queue at the relay holds up large frames only, which looks the same. Not built. |
| The relay compares arrivals, and ignores the reports | An encoder that is slow would look like an error of the same size. |
| The relay corrects only a small encoding that seems late | Our first try. We expected the encoding that starts later to be the wrong one, but it was as often the large one, and the cover still stepped back on its way in. |
| The viewer forgets the offset while the small encoding is off | The element fell back to the plain tracks, whose switch stepped back by 83 ms. |
| The relay believes the reports as far as the arrivals allow | Chosen then, and [since removed](frame-order.md#a-sender-that-is-short-of-cpu): only frames that a page makes, as this test's, are stamped so. It takes the lower quartile of 15 pairs, and allows a large frame 30 ms to encode. With the held-up frame, the offset settled within 25 ms in every connection. |

What was left was the time until the next report. After a stall of the sender, we saw the error go from 388 to 18 ms within a second, while the viewer still had the old offset.
The viewer bridges that time [by the frames' own transits](bugs/cover-steps-back.md).

## Firefox

Firefox cannot hand frames to a worker, but its frame callbacks give RTP timestamps. So the same rules choose among two unseen elements, and the page draws on a canvas.
Firefox 153 watched Chromium's 720p at 15% loss on both legs of its own link, on three seeds of 50 s:

| | Frozen % | Keyframes a minute | Delay ms | Frames a second | Cores, with the test's own reading of each frame |
| --- | --- | --- | --- | --- | --- |
| No cover | 3.7 | 15 | 322 | 28.8 | 0.97 |
| Covered | 0.8 | 3.2 | 332 | 28.5 | 1.33 |

No frame stepped back. The callbacks stop in a hidden tab, so the cover ends there. With `resistFingerprinting`, Firefox makes up a canvas's pixels, so the SDK first reads a grey square back.
[Any browser that can do the same](browser-abilities.md) now does.

## Frame rate

The small encoding first had 15 frames a second always, which halved the frame rate of every small tile. With 30, a tile on a clean link falls from 36 to 34 dB.
As a cover, 30 did worse: on both legs 38.8 dB against 39.0, and for three lossy students 38.5 against 39.2, with twice the large keyframes (one run). So the relay says when it is only a cover, and then it has 15.

## Screens

A screen has no cover, since small text is of no use. A page needs 216 ms to arrive with no loss, and ideal repair at 15% needs 250 at the median. Only a buffer hides that: without one, late frames add 2 to 4% frozen, on clean links too.
A target of 400 ms did as well as 500 in two runs. A picture stands still while its buffer grows, so every video's grows by 25 ms at a time, and only after its first frame.
In Firefox the buffer let a stopped share's last frame show at the start of the next, since Firefox lists a frame before it is due. The [wait for a new frame](withdrawn-pictures.md) now includes the buffer.
