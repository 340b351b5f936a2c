# Cameras in AV1

## The problem

At 15% loss the link has too little room for repair, and [each broken chain](broken-chains.md) costs seconds of blur. Every change to repair itself gained a tenth at most, and a lower rate in VP8 lost about what it gained.
The relay could already switch a screen to AV1, so a better codec was cheap to try.

## Options

Chromium 156 on a clean link, with the viewer's clip, one short run each. The recovery is from a call's first keyframe.

| | PSNR dB | 1 s after a keyframe | Encoding, ms a frame | Decoding | The page's CPU, % |
| --- | --- | --- | --- | --- | --- |
| VP8, 1.5 Mbit/s | 40.9 | 37.6 | 9.1 | 3.4 | 133 |
| VP9 | 41.9 | 40.2 | 11.0 | 3.5 | 157 |
| **AV1** | 42.9 | 41.4 | 6.9 | 3.6 | 141 |

That short run understated the price. Over six seeds on quiet machines, the page took 151% of a core for 120% on a clean link, and 190% for 140% on a lossy one.
Two of the decibels in every figure with AV1 are the codec's, and any relay that forwards AV1 would gain them.

**The rate under heavy loss.** Entries are PSNR; keyframes a minute; frames a second, on the same two seeds for each pair of rows.

| | a | b | g, the viewer's leg | Down in b, kbit/s |
| --- | --- | --- | --- | --- |
| 1.5 Mbit/s | 41.6; 3.6; 28.8 | 41.0; 5.1; 28.2 | 40.1; 10.8; 27.2 | 2,430 |
| **1 Mbit/s** | 41.5; 1.8; 29.4 | 40.9; 3.6; 28.8 | 40.5; 6.0; 28.3 | 1,820 |
| 1 Mbit/s, other seeds | | 41.1; 2.4; 29.3 | 41.7; 1.8; 29.4 | 1,720 |
| 0.8 Mbit/s | | 40.1; 2.4; 29.4 | 39.4; 4.8; 29.1 | 1,460 |

So a third of the rate goes to repair for nothing. A classmate on a clean link pays about 0.8 dB for it, and still has more than VP8 gave.

## Keeping the lines

After a keyframe at a low rate, the quantizer stays at its limit for a few seconds, and Chromium then lowers the resolution. It comes back 20 to 35 s later, a step and a keyframe at a time. That happened in three of eight runs at
the lower rates above, and on an uplink of 800 kbit/s it fell to 270 lines. The SDK now forbids it while the rate is low, until the encoder has dropped five seconds' worth of frames.

| On 800 kbit/s | Lines | PSNR dB | Frames a second in the first 7 s with a viewer |
| --- | --- | --- | --- |
| VP8, left to itself | 360, and later 540 | 33.3 | 30 |
| VP8, kept | 720 in one run, and 540 in another | 36.9 and 34.0 | **2 to 25** |
| AV1, left to itself | 270, and 720 after 19 s and three keyframes | 39.6 once it is back | 30 |
| **AV1, kept** | 720 | 40.3 | 30 |

VP8 would pay with the frame rate, so it is left to itself.

## Who sends it

A Chromium with four cores or more, but not on Android, while every member plays AV1. We had no phone to measure, and no ARM machine. Hardware encoders were not tried either.

I feared for slow computers, but here AV1 held up better, though it takes more CPU when there is plenty. I did not find out why. With both browsers, the relay and the judge on four cores, two runs each:

| | Encoded frames a second | Lines | PSNR dB |
| --- | --- | --- | --- |
| Clean links, VP8 | 24 to 26 | 360 to 540 | 33.5 to 36.1 |
| Clean links, AV1 | 30 | 720 | 42.8 |
| An uplink of 800 kbit/s, and two busy loops as well, VP8 | 19 to 20 | 360 to 540 | 32.8 |
| The same, AV1 | 29 | 720 | 39.6 |

In `npm run faults` with AV1 cameras, every fault of a settled room or after a join was over within 3 s, for viewers in Chromium and in Firefox. That run also found [a freeze of the cover](cover.md#one-element), which had nothing to do with the codec.

## A trap

The real-time AV1 encoder left wrong blocks in about 1% of the frames of a test's flat black and white bars: part of a bar kept its old colour. VP8 never did. The test reads a clock from those bars, and so saw steps back in time.
On the filmed clip, no frame in 17 streams was more than 0.7 dB below its neighbours, and every frame's number could be read. So the browser tests send VP8 unless they are about AV1, and the viewer has the last word on steps back.
