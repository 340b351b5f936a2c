# A cap by quality, hidden tabs, and the bill

## The problem

In a large cloud a lesson's bytes cost forty times its machines, and four fifths of them are large cameras. A browser spends whatever
`maxBitrate` allows: a seated person took 1,690 kbit/s at a quantizer of 61, and lost only 0.65 dB at 740.

## The choice

The publisher's page reads the encoder's quantizer from `getStats`, and moves `maxBitrate` (`web/sdk/devices/quality-cap.js`). The relay only passes on the room's
`video`, and whether every viewer has a tile of 640×360 or less. The stand-ins of the scenarios still send 1.5 Mbit/s.

- One scale serves both codecs: the doublings of the rate that a quantizer lacks. AV1's index falls by 45 a doubling, and VP8's about halves.
- The cap is lifted for 6 s after a keyframe, and while the picture has shrunk for want of rate. A shrunken picture has a fine quantizer, and would never grow again.
- A cap that holds the encoder down must not pass for a thin link, or the cover would get thinner.

## Method

Chromium 156 through the relay, on 32 virtual EPYC cores with 8 to 14 lessons at once. The time before the measured one was cut to 20 s.

    tools/viewer/film selfie FILE
    node tools/viewer/play.js --clip selfie --video thrifty --seconds 20 one0

`selfie` and `seated` are `d13` and `s18` of LivePortrait's examples, and `webcam` is openh264's `Zhling`. Those are real faces, from compressed files with noise added.
`camera` is the viewer's bird in a room, and `fitful` is that, still for 6 s in 10. **The settings were tuned on these same clips.**

## Results

Kbit/s with everything on the link; PSNR. Each is the mean of three runs. Release 0.6 ran in turn with the third design below, and the final one in turn with its own `best`.

| | camera | selfie | seated | webcam | Mean (target) | Most dB lost (target) | fitful's worst frame (target) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6 | 1,691; 42.85 | 1,693; 42.90 | 1,692; 43.48 | 1,688; 40.73 | 1,691 | | 42.4 |
| `balanced` | 986; 42.27 | 880; 42.21 | 739; 42.83 | 1,499; 40.03 | **1,026** (1,000) | 0.69 (0.7) | 40.6, 40.9, **40.1** (40.5) |
| `thrifty` | 775; 41.88 | 657; 41.75 | 581; 42.70 | 1,267; 39.53 | **820** (750) | 1.19 (1.2) | 39.3, 39.0, 39.1 (39) |

**Both rates miss.** Every clip but `camera` is at the limit of 0.7 dB, and `webcam` is short of bits even at 1.5 Mbit/s, at a quantizer of 125. The picture was put first.

The peak has 69,600 large streams and 60,000 thumbnails of 163 kbit/s. A large one takes its clean rate, less 49 kbit/s for pauses in speech, plus 39 for the mix's losses.
Those three figures are from an earlier trial on 0.6. That gives 57, **36** and **30** TB an hour, against targets of 35 and 28.

A model compared stills of `selfie` and `camera`, and found only slightly softer stubble under `thrifty`. Nobody has watched the moving pictures.

## The designs that lost

The first two are single runs on a busy machine. The third is the mean of two, since the host stole time in another.

| Design | Result |
| --- | --- |
| 1. A goal that loosens as the rate rises, no rich seconds, and an early step at 0.35 doublings | `camera` lost 0.92 dB at 957 kbit/s, and `webcam` saved nothing. The quantizer's noise set off the early step. |
| 2. A highest rate in place of that slope, and 6 rich seconds | `camera` lost 0.46 dB at 991. The worst frame had 40.1 dB: the step's window still held the second before the movement. |
| 3. A window of four frames for movements, and changes of 10% or more. Goal 116, from 550 to 1,250 kbit/s; `thrifty` up to 950 | 1,035 and 778 kbit/s, but `webcam` lost 0.85 and 1.58 dB, and the worst frame had 40.1. |

We guessed that a change of `maxBitrate` is free. After each, Chromium's encoder aims a sixth lower for a second or two, also just when a movement needs more.

## Other links and browsers

The third design against 0.6, with the same seeds, for 30 s a run. Entries are kbit/s; frozen %; concealed %; median delay in ms. The builds differ in more than the cap.

| Cell (runs) | 0.6 | `balanced` |
| --- | --- | --- |
| 8% loss (3) | 1,911; 0; 0; 269 | 1,389; 0; 0; 262 |
| 15% (6) | 1,841; 0.9; 0.38; 301 | 1,841; 0.6; 0.28; 297 |
| 15% on both legs (6) | 1,763; 0.9; 0.68; 376 | 1,805; 1.2; 0.64; 370 |
| 15%, VP8 (3) | 2,420; 0; 0.15; 324 | 2,247; 0.3; 0.10; 320 |
| A swinging link (3) | 965; 0.9; 0.20; 275 | 904; 0; 0.16; 272 |
| An uplink of 800 kbit/s (3) | 728; 0; 0; 170 | 730; 0; 0; 166 |
| A tile of 640×360 (3) | 1,689, at 46.3 dB | 634, at 44.2 dB |
| A Wi-Fi trace (3) | 1,689; 0; 0; 138 | 1,034; 0; 0; 138 |
| An LTE trace (3) | 1,075; 13.8; **4.6**; 192 | 848; 12.6; **13.0**; 158 |
| A 3G trace (3) | 774; 28; **9.9**; 283 | 770; 21; **18.9**; 177 |

- **The traces conceal far more sound than in 0.6, and do so without the cap too.** The final build concealed 13.2 and 19.5% under `best`, and 12.9 and 22.9% under `balanced`.
  The likely cause is the dropping of stale sound, which took the 3G trace's median from mouth to ear from about 1,000 ms to 400. That was not isolated.
- At 15% loss nothing is saved: AV1 is at 1 Mbit/s there already, and each keyframe lifts the cap.
- On clean links the delay was 108 to 132 ms under `balanced`, and 111 to 154 under `best` at the same load.
- VP8 took 1,250 kbit/s for 1,700, and lost 0.45 dB, on the first three clips. Those encoders were a little short of CPU.
- Firefox 153 reports its quantizer, and follows the cap with no keyframe: 1,240 kbit/s in one run of the second design. [A tester](testers-of-quality-cap.md) found that a picture which had shrunk there never grew again, and fixed that.
- Not run: Safari, phones, hardware encoders, and the viewer's cells with two cameras or a class.

## Hidden tabs

A tile asks for `off` once its tab has been hidden for 2 s, unless it is in picture-in-picture. A size that the page names still holds, which is the way out for one that records a video.
In `web/test/unseen.test.js`, on loopback, the picture was back 84 ms after Chromium's tab was shown, and 137 ms after a failover. Firefox took 252 and 264 ms.
A lossy link was not timed. Firefox's own picture-in-picture has no API, and was not tried.

## The bill

Each send adds its bytes to one of eight causes, for its peer and its core. Headers count with their cause, as a host bills them. The cost of those two additions was not measured.
Needless resends have no cause of their own, since the relay seldom knows which copy arrived.
