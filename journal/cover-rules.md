# What the relay does for a viewer who has a cover

## The problem

At 15% loss the relay asked for a keyframe whenever a repair looked likely to fail, since waiting to be sure meant a longer freeze. That made 17 to 46 keyframes
a minute in Chromium, and each costs about 0.2 dB. Once the page shows the small encoding during a stall, waiting costs only a moment of blur.

## The rules, and what each is worth

The figures are from `sim`: SDK stand-ins with a small encoding of 100 kbit/s, 24 streams for 120 s, one seed. Each entry is late frames in %, large keyframes a minute, and the
share of frames shown small in %. Loss is 15% in bursts of 40 ms. The stand-in's small encoding then had 30 frames a second, where the SDK's has 15.

| | Viewer's leg, 70 ms | Both legs | Viewer's leg, 150 ms | Publisher's leg, 150 ms |
| --- | --- | --- | --- | --- |
| No cover | 1.52; 11.7; 0 | 6.45; 25.1; 0 | 11.6; 39.9; 0 | 8.95; 29.4; 0 |
| **All four rules** | 0.12; 2.3; 2.2 | 0.45; 6.2; 7.2 | 1.40; 8.6; 12.5 | 1.06; 1.2; 5.4 |
| Without 1: a large keyframe only for a known break | 0.16; **14.6**; 2.0 | 0.65; **27.3**; 7.5 | 1.31; **48.0**; 14.0 | 1.11; **4.0**; 5.7 |
| Without 2: the small encoding ranks 300 ms earlier | **0.40**; 2.0; 1.6 | **1.15**; 5.2; 5.4 | **2.46**; 7.7; 10.6 | 1.06; 1.3; 5.3 |
| Without 3: a NACK for the next small packet after 80 ms | 0.10; 2.3; 2.2 | 0.65; 6.4; 7.1 | 1.25; 8.6; 12.8 | 0.93; 1.5; 5.7 |
| Without 4: the publisher is asked for 700 ms | 0.12; 2.3; 2.2 | 0.61; 6.8; 7.4 | 1.40; 8.6; 12.5 | 1.11; **4.4**; 7.3 |

- Rule 1 is the sharpness, and has no price that we could see.
- Rule 2 is the freezes. Its price is a tenth to a fifth more large keyframes, since the large one's repairs wait.
- Rule 3 is within noise here. It is meant for 15 frames a second, where a gap shows twice as late. In an earlier trial in Chromium, rules 2 and 3 together took frozen time on both legs from 2.7% to 0.9%. It has not been measured alone there.
- Rule 4 pays where the publisher is far. The late packet is a first send, so it spends no token and keeps the age promise. If it is then lost, the chain breaks.

That trial also found that more insurance for the small encoding did not pay, so at first it was not built. It does pay in `sim` once [reports come on request](reports-on-request.md), which cut the usual insurance. Accepting a tenth of the risk
took late frames from 0.09% to 0.04% on the viewer's leg, from 0.25% to 0.14% on both, and from 1.0% to 0.53% at 150 ms, for about 1% more resent. Aiming its copies 100 ms earlier gained nothing, and was left out.
In Chromium, with both changes, frozen time on both legs went from 0.48% to 0.32% on six seeds, which is within their noise.

## The mistake: small encodings before audio

Rule 2 applies to every small encoding, tiles too, because they are what keeps moving when a link dips. Audio's repairs ranked only 130 ms early, so they now came after
the small encodings' insurance. No test failed. The loss showed when each rule was taken out in turn, and audio got *better* without this one.

Late frames and late audio in %, with covers, on two seeds:

| Lead of small; of audio | Pair, 15% on the viewer's leg | Seven students on 1.8 Mbit/s at 8% | One on 1.5 Mbit/s at 15% |
| --- | --- | --- | --- |
| 0; 130 ms | 0.43; 2.6 | 0.91; 0.90 | 0.13; 0.56 |
| 120; 130 | 0.22; 2.7 | 0.64; 1.47 | 0.06; 0.72 |
| 300; 130 | 0.17; 2.8 | 0.42; **2.20** | 0.04; **1.01** |
| **300; 430** | 0.23; 2.1 | 0.40; 0.78 | 0.06; 0.53 |
| The same, with no lead for the small one's insurance | 0.34; 2.1 | 0.66; 0.68 | 0.10; 0.50 |

The last row nearly halves the class's large keyframes (7.2 to 4.0 a minute), but late frames come first. Audio has its longer lead only on a link that carries a small encoding, so plain clients are as they were.

## A higher age limit now saves keyframes

With `max_age_ms: 1000` there were as many keyframes as at 400. The guess that a repair would fail went by the 400 ms in which a frame is of use, and a packet that was missing upstream
was doubted after a fixed 300 ms. Both now go by the age limit. `patient-budget` has 0 keyframes a minute with one lossy leg and 0.6 with two. In `budgets`, a limit of 800 ms has 1.9 against the default's 57, and
late frames did not rise (3.1% before, 3.0% after).
