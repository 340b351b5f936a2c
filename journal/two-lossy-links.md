# Loss on both links

## The problem

In the viewer's `b`, both people lose 15%. It stood at 0.8% frozen, 40.4 dB and 381 ms from mouth to ear, against targets of 0.4, 41 and 350.

## What the figures consist of

A build noted when each frame of each encoding was whole and when it was decoded, and each break at the relay. It played two seeds of 150 s, which froze 0.76%.

| ms after the quickest transit | Whole: median | 90% | 99% | Decoded: median |
| --- | --- | --- | --- | --- |
| Large | 54 | 243 | 389 | 266 |
| Small | 26 | 178 | 304 | 182 |

| The 13 freezes | Count | Each, ms | Share of the frozen time |
| --- | --- | --- | --- |
| Both chains broke on the downlink, and the picture waited for a keyframe | 3 | 604 to 822 | 46% |
| The next frame of both encodings was whole only after 410 ms or more | 10 | 204 to 366 | 54% |

In six of the ten, later small frames were already whole, and one packet held them up. A log of each small packet's copies showed the relay resending every 55 ms until the age limit, so the downlink has no tries to spare.
In the one keyframe that we timed, its capture came 200 ms after the break, and the picture moved 240 ms after that.

The large picture's median is 41.9 dB. Recovering from three or four keyframes a minute takes about 0.45 dB off that, and 4% of the time on the small picture about 0.55.

Of the 380 ms, the links are 80 and the sound's buffer 225. The other 75 are capture, Opus's frame, queues and playout. The SDK asked for a buffer of 255 ms, against 210 with one lossy link.

## What was tried

Six lessons ran side by side on 32 cores, whose host was busy at times. That cost up to 1.4 dB and some 20 ms, so compare only rows that ran together. Both directions are pooled.

| Three seeds of 100 s | Frozen % | Concealed % | dB | Mouth to ear, ms |
| --- | --- | --- | --- | --- |
| As it was | 0.62 | 0.40 | 39.5 | 388 |
| The small encoding's insurance aims at 240 ms, and then at 400 | 0.58 | 0.43 | 39.3 | 390 |
| The sound's buffer is 210 ms, and the picture's stays. It ran later, on a quieter host. | 0.54 | 0.60 | 40.9 | 351 |

| Six seeds of 85 s | Frozen % | Concealed % | dB | Mouth to ear, ms | Keyframes a minute |
| --- | --- | --- | --- | --- | --- |
| **The sound waits as for one link** | 0.44 | 0.59 | 40.5 | 362 | 3.3 |
| And the small encoding's sender is told a round trip of 20 ms, not 60 | 0.61 | 0.57 | 40.4 | 362 | 3.3 |
| And a small keyframe at a quarter of the risk, and 1.15 Mbit/s | 0.45 | 0.56 | 40.6 | 368 | 4.0 |

Only the sound's buffer was kept. Its copies cross both links with no resend, so the last 45 ms bought 0.2 points of concealment. One lossy link, near or far, waits as before.
The picture had led the sound by 15 ms, and now trails it by 10.

I expected the shorter round trip to cure the single late packets. It did not move even the 99th percentile of a small frame's lateness, which was 287 ms either way.
A log of the uplink suggests why. Of 1,561 small packets that were asked for, 32 took over 270 ms, nearly all despite 18 to 38 NACKs, and often while later packets came. Our reading is that those NACKs fell into a burst on the publisher's downlink.
A faster camera lost in keyframes what it gained.
**Nothing here reduced the freezes.** The rows differ by their seeds and by noise: a dozen streams hold about 14 freezes, and one break is a fifth of their time.

Six fresh seeds then had 0.66% frozen, 39.1 dB and 376 ms, but on a host so busy that encoders dropped frames. **So no target is shown to be met.** It needs a quiet machine.

Holding back the last frame before a stall, to show it in the middle, would split most short freezes into gaps of under 200 ms. A viewer would gain one frame's motion, so it was not built.

## What to try next

The small encoding needs redundancy from end to end, as the sound has. A sender's transform could append earlier small frames, and the cover could decode them with WebCodecs.
That would end the wait for a single packet, and the 140 ms that a small keyframe spends in the browser's buffer.

## With tickets, the control channel and the estimator's changes

Six new seeds each, with five lessons at once on 32 cores and no run of an earlier build beside them:

| | Frozen % | Concealed % | PSNR, dB | Mouth to ear, ms |
| --- | --- | --- | --- | --- |
| `b`, both views | 0.6 | 0.7 | 40.5 | 344 |
| `school8`, the student's; the tutor's | 0; 0.5 | 0.05; 0.25 | 41.4; 40.4 | 289; 414 |
| `swing8`, the student's; the tutor's | 2.0; 1.7 | 0.15; 0.6 | 35.9; 36.0 | 290; 274 |

Two seeds of `a` froze 0 and 1.9%, and two of `aslide` 1.2 and 2.8%. All four concealed 0.3 to 0.5%. That is worse than the manual's figures, and is not traced.

## Against an earlier build

Three alternate runs of 13b10b7 and 2f4509d, on the same seeds. Entries are frozen % and concealed %.

| | Seeds | Before | After |
| --- | --- | --- | --- |
| `a`, the lossy viewer | 6 | 0.49; 0.18 | 0.14; 0.12 |
| `aslide` | 6 | 0.63; 0.34 | **2.05**; 0.37 |
| `b`, both views | 3 | 0.66; 0.47 | 0.20; **0.63** |

The worst run of `aslide` froze 5.0%, against 2.0%. Its freezes come with keyframes. The change that caused this is not known.

The test of thirty students on TURN failed one full run of six, with 2.41% dropped against its bound of 2%. By itself it passed 20 of 20, with 0.48% at worst. A build from before the estimator's changes had 0.95% at worst in 12.
We guessed at a stalled machine. Stopping all its processes for 0.15 or 0.35 s made the sound late in three of eight runs, but dropped 1.55% at most, so that is not shown. [The cause was a queue that was seen too late](queues-on-tcp.md).
