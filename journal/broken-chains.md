# Why chains break, and what a break costs

## The problem

With the cover, a lossy camera hardly froze, but it was 2 to 3 dB less sharp than on a clean link. A break costs about 18 dB·s in VP8: half a second on the small picture at 28 dB, and a
keyframe that starts 6 dB down and takes 6 s to recover. So each break a minute is 0.3 dB, and we had 5 to 12. The cells are those of [the viewer](../tools/viewer/README.md).

## The causes

A build that logged every copy of a lost packet, and every word of it, played a and g twice each in Chromium. These are all 34 breaks of a large encoding once the cover was on:

| Cause | a | g |
| --- | --- | --- |
| The first send waited over 100 ms in the pacer, behind repairs | 4 | 9 |
| It left in time, and both of its copies were lost | 2 | 6 |
| Three or more were | 3 | 5 |
| No word came in time for a second copy | 1 | 2 |
| The uplink never brought it | 2 | 0 |
| A resend was refused for lack of tokens | 0 | 0 |
| The browser's own request, or a keyframe on a guess | 0 | 0 |

In g, 11 of the 22 came with under 120 kB in the bucket, where insurance is rationed. So near the relay the limit is the link, which is twice the media, and from afar it is also the budget.
`sim` showed one more cause, on clean downlinks: see the NACK below. In the 5 s before the cover starts there are up to three more breaks, since the first bursts pass for outages.

## What each lever gains

`sim` with the SDK's stand-in, 24 streams of 165 s, one seed. Entries are large keyframes a minute, and the time on the small picture in %. Differences under a tenth are noise. Each row adds to the one above.

| | a | b | g | Price |
| --- | --- | --- | --- | --- |
| Before | 2.9; 2.6 | 5.2; 5.9 | 9.9; 9.4 | |
| A late NACK waits for the report | 2.5; 2.5 | 4.4; 5.6 | 8.8; 9.5 | None seen |
| [Requests for reports go on from afar](reports-on-request.md#a-regression-that-was-there-from-the-start) | 2.3; 2.4 | 4.0; 5.3 | 7.4; 7.7 | None seen |
| A camera of 1 Mbit/s | 1.0; 1.0 | 1.7; 2.2 | 5.2; 5.0 | Too much sharpness in VP8, and [none in AV1](av1-cameras.md) |

**The NACK.** A packet that the uplink repairs late is first sent at 350 to 600 ms. The viewer has been asking for it all along, and a NACK that crossed it passed for its loss. Past the age limit that could only break the chain.

## The freezes that were left

In g, a freeze was either a burst that broke both encodings, or a far publisher's resend that came after the buffer had run out. Frozen % in `sim`, at 1 Mbit/s:

| | The viewer's leg | Its keyframes a minute | The publisher's leg |
| --- | --- | --- | --- |
| Before | 0.87 | 4.6 | 1.16 |
| The small encoding is insured from its first send | 0.55 | 5.8 | |
| Only one such copy, after 50 or 100 ms | 0.62, 0.56 | 5.3, 5.8 | |
| The buffer is 40 ms longer | 0.62 | 4.7 | 0.49 |
| 70 ms longer | 0.59 | 4.7 | |
| **Insured from the start, and 40 ms** | 0.35 | 5.8 | 0.49 |

The copies take tokens from the large encoding, and gain nothing at 70 ms, so they are only for a far link. In Chromium, on seeds 101 to 106, the two together took the viewer's leg from 1.1% to 0.6%, and the publisher's from 1.2% to 0.3%.
The publisher's leg is 35 ms later for it, which is still sooner than in the release bcdecc3.

## Temporal layers won in `sim`, and lost in Chromium

With three layers, only 40% of the bytes can break the chain, and they can have all of the insurance. I gave the stand-in Chromium's pattern, and had the relay let the upper layers go and put the base first.
Entries are keyframes a minute; frames a second; frozen %; PSNR. Chromium's are means of two seeds.

| | a | b | g |
| --- | --- | --- | --- |
| `sim`, without | 2.5; 28.6; 0.5 | 4.4; 27.9; 0.8 | 8.8; 27.9; 1.4 |
| `sim`, with | 0.8; 28.6; 0.4 | 1.2; 28.0; 0.2 | 3.0; 27.1; 0.7 |
| Chromium, without | 5.4; 28.2; 0; 39.3 | | 10.8; 27.6; 1.2; 38.3 |
| Chromium, with | 4.8; **24.5**; 1.3; 38.4 | 1.5; **23.5**; 1.3; 38.7 | 4.8; **23.7**; 3.1; 38.1 |

Layers cost 0.42 dB on a clean link, whether two or three, and a keyframe then takes 8 s to recover. Chromium also showed far fewer of the upper frames than my model of it did. It would have bought keyframes with the frame rate, so the trial was thrown away.

## What else did not pay

Each of these moved keyframes by a tenth or less in `sim`: a third of the accepted risk; no gentle pace; a pace 10% higher; a report every 6 ms; a last copy for a packet that left too late for any report;
no insurance for audio that has its own copies; no early keyframes for the small encoding. Aiming the small one's copies 200 ms earlier made freezes worse.

## What still earns its place

I expected reports on request and the cover to have made the insurance needless. Each mechanism was taken out in `sim`. Entries are late frames % for plain clients, frozen % for the SDK's stand-in, and keyframes a minute.

| Taken out | Plain, a | Plain, g | SDK, a | SDK, b | SDK, g |
| --- | --- | --- | --- | --- | --- |
| Nothing, on two seeds | 1.41, 1.45; 13 | 6.4, 6.3; 48 | 0.32, 0.35; 1.6 | 0.93, 0.78; 4.2 | 0.35, 0.43; 5.6 |
| All insurance | **7.2**; 20 | **22**; 50 | **2.4**; 7.0 | **4.6**; 13 | **10**; 26 |
| A last chance ranks first | **1.8**; 12 | 6.3; 43 | 0.25; **2.3** | 0.78; **5.0** | 0.48; **7.3** |
| The last copy may come sooner | 1.49; 12 | 6.5; 46 | 0.31; 1.8 | 0.92; 4.3 | **0.73**; 5.8 |
| Suspecting a NACKed packet's neighbours | **1.59**; 11 | 6.6; 48 | 0.37; 1.7 | 0.81; 4.3 | 0.39; 5.9 |
| Suspecting what a report stops short of | 1.46; 13 | **6.9**; 49 | 0.34; 1.7 | 0.78; 4.1 | 0.48; 5.5 |

So the insurance stays. Three more were in doubt:

- **Asking for a small encoding's next packet after 80 ms** stays. Without it, a lossy publisher's picture freezes 0.56% for 0.41% at 70 ms, and 1.74% for 1.26% at 150 ms. The large encoding's rule in its place gives 0.53% and 1.56%. The two now share their code.
- **Assuming the worst of a long silence** stays. It brings plain clients a fifth more keyframes, but `lossy` has 1.63% late without it, for 1.55%.
- **A keyframe for a packet that has been missing upstream for 300 ms** is deleted (144aea3). A publisher now resends so often that the guess was mostly wrong. A far one's plain viewers get 4.4 keyframes a minute for 13.7, at the same late frames.
  With loss on both legs, late frames rose by 0 to 5% of themselves, which is at the edge of the noise.

## What is left

On six fresh seeds that lost 16.3%, Chromium had 3.2 large keyframes a minute in a and 10 in g with AV1, against targets of 2 and 7. With VP8 it had 4.8 and 12, which is hardly better than the 5.4 and 12 that we began with on other seeds.
`sim` at 15% gives about half of that, or less. So in VP8 the gains of the first table are not shown in a real browser, and six seeds are too few to show them. The gains in freezes and sound on the far legs are.
Both legs together froze 1.0%, against 0.3% on the six seeds that we tuned on, and 0.5% in `sim`. Putting the deleted keyframe back changes nothing in `sim`, and was not tried in Chromium.

The next attack is an erasure code inside the budget, since most insurance is copies of packets that arrived.
