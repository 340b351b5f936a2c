# Reports on request

## The problem

With a cover, what is left of loss is broken chains, and each costs a keyframe and a moment of blur. A model with perfect feedback left a tenth to four tenths of the late frames, so what repair lacks is word of which packets
were lost. Chromium reports every 62 ms, and never repeats a report that was lost.

## Options

With `transport-wide-cc-02`, a packet can ask for a report at once, on the last *n* numbers.

| Option | Verdict |
| --- | --- |
| Use it for every packet, as a first trial did | No. Chromium then reports only when asked, so a clean link must ask too. Audio must ask, and repeat its request byte for byte. It took 150 kbit/s of each uplink, and dropped 39% on a shared one. |
| **Negotiate both forms, and choose for each packet** | Chosen. libwebrtc's source shows that its timer is switched by the form of the last packet. So only a packet that asks has the new form. A clean link, and all audio, are exactly as before. |

Chromium leaves the extension out of its answer, so the SDK adds the line. If a browser refuses that, the relay never asks. If one accepts it and then ignores requests, those packets seem lost, so there are only 15 until one is confirmed.
A request covers every number that no report has, which is what makes a lost report harmless.

## What it gains

Chromium, 50 s runs, the same six seeds with and without. Each entry is without, and then with. Loss is 15%.

| Path | Frozen % | PSNR dB | Keyframes a minute | Small shown % | Resent % |
| --- | --- | --- | --- | --- | --- |
| The viewer's leg, 150 ms | 1.1; 0.8 | 38.0; **38.8** | 11.6; **7.2** | 9.4; 5.8 | 57; 59 |
| The viewer's leg, 70 ms | 0.1; 0.5 | 39.8; 39.9 | 3.0; 2.8 | 2.5; 2.0 | 48; **37** |
| Both legs, 70 ms | 0.8; 1.1 | 38.5; **38.9** | 7.4; **5.8** | 7.5; 6.2 | 55; **45** |
| A tutor seen by three lossy students (two seeds) | 0.7; 0.3 | 38.6; 39.0 | 12.6; 9.4 | 3.7; 3.1 | |
| Slides, the viewer's leg (two seeds) | 3.0; 2.5 | 41.1; 41.3 | 1.8; 1.8 | | 52; 43 |

The rise in frozen time at 70 ms worried us, so both legs were played on six more seeds. There it fell, from 0.74% to 0.48%, with 0.2 dB more and 6.2 keyframes for 7.0.
On the viewer's leg, six more seeds with the [small encoding's extra insurance](cover-rules.md) as well had 0.07% frozen before and 0.08% after, 39.1 and 39.5 dB, and 5.8 and 3.8 keyframes.
So the gain is sharpness and bytes, and any change in frozen time is within the noise of twelve seeds.

It costs about 40 kbit/s of the viewer's uplink. The relay's CPU did not change beyond the noise, since fewer resends pay for more reports.

In `sim`, asking every 4, 8 and 16 ms gave 5.4, 5.6 and 5.7 keyframes a minute on the far leg, against 10.1 without. Asking at the end of each frame as well was within noise, and was left out.

## Not swamping an uplink

The hard case is a muted class behind one small uplink. They publish nothing, so the relay has no measure of it. 150 students at 8% loss, sharing 5 Mbit/s:

| Guard | Dropped on the uplink | Late frames |
| --- | --- | --- |
| No requests | 0 | 0.14% |
| None | 40% | 0.71% |
| No requests while the round trip is 30 ms over its least | 0.7% | 0.23% |
| And a rest that doubles | 0.24% | 0.24% |
| **And slower requests after a rest** | 0 | 0.19% |

The rest alone was not enough, because everyone came back at the full rate and filled the queue before anyone saw it. On 3 Mbit/s, which the usual reports nearly fill, 1% is still dropped, and 0.22% of frames are late against 0.18%.

## A regression that was there from the start

A later table had 12 keyframes a minute on the far leg, where the first row above has 7.2. A trace showed requests resting for most of each run. The guard took its least round trip from a mean that starts at 100 ms,
so any link of over 130 ms seemed crowded. That flaw was in the first version, so the seeds must explain some of the difference: those of the later table lose up to 19%.

Fixing that alone changed nothing, because the guard had two more false alarms. Requests in one run of `sim` at 150 ms and 15% loss, where 11,000 is all:

| The guard goes by | A viewer who publishes | A muted one |
| --- | --- | --- |
| Single round trips, over their least by 30 ms for 100 ms | 1,850 | |
| Less the wait on the way there | 2,100 | 7,400 |
| Counted from report to report, so that a silence is no queue | 3,000 | 11,100 |
| **And not for a publisher,** whose own resends make 50 to 70 ms of queue, and whose uplink is measured anyway | 10,900 | 11,100 |

Keyframes on that link fell from 8.8 to 7.4 a minute. The muted class on 3 to 5 Mbit/s now drops 0.08% at most, where it dropped up to 0.3%.
