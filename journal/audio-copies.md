# Distant copies of the sound

## The problem

At 15% loss in bursts of 40 ms, Chromium concealed 2.2% of the sound with one lossy leg, 4.4% with two, and 9% when the publisher was 150 ms away.
A resend takes a round trip, and a listener's buffer has room for one or two. Even 2% loss at 150 ms left 3.4% concealed.

## Options

These were tried in Chromium 156 before the product had any, at 15% on both legs. Runs vary by a fifth.

| Option | Concealed % | Verdict |
| --- | --- | --- |
| Resends alone | 3.9 | |
| A buffer of 300 or 400 ms | 2.6; 1.7 | It pays in delay for little. |
| Opus's in-band FEC, forced by reporting 20% loss | 3.0 to 3.3 | It copies only the packet before, and a burst takes both. |
| Chromium's own RED | 3.3 to 3.6 | The same, at twice the bytes. |
| RED with copies from 60 and 120 ms before | 2.2, and 1.0 with a buffer of 250 ms | Chosen. |

A transform on the sender swaps Chromium's one redundant block for older frames, and a stock Chromium plays them. The copies are the publisher's own media, so the relay rewrites nothing and spends no tokens on them.

## What each part gains, and costs

The viewer of `tools/viewer` on 8-core VMs, 15% on both legs, three seeds and so six streams of 50 s. The copies were then those of 40, 100 and 160 ms. Differences under 0.4 dB or 0.5 points frozen may be noise.

| | Frozen % | Concealed % | PSNR dB | Keyframes a minute | Delay ms |
| --- | --- | --- | --- | --- | --- |
| Everything | 1.0 | 0.62 | 39.0 | 5.6 | 378 |
| No copies | 0.9 | **3.2** | 39.6 | 3.2 | 373 |
| No buffer target | 0.7 | **1.1** | 39.1 | 3.8 | **317** |
| No [cover](cover.md) | **6.2** | 0.64 | 38.2 | **23** | 394 |

The copies take audio from 67 to 110 kbit/s, and the relay insures those bytes too. We had expected that to be free, but it seems to cost the picture half a decibel. So later changes kept the bytes as they were.
The buffer buys half a point of sound for 60 ms, and nothing for the picture.

## Which copies

`sim` counts sound as late 250 ms after its capture. These are late %, for two people with 15% on each one's downlink, and on both legs. A burst of over 150 ms beats any choice, which leaves about 0.5% in the first column.

| Opus kbit/s; distances in ms | Bytes | Downlink | Both legs | |
| --- | --- | --- | --- | --- |
| 24; 40, 100, 160 | 1 | 0.79 | 3.5 | The first choice. The last copy often missed its turn. |
| 24; 40, 100, 140 | 1 | 0.71 | 2.6 | Chosen up to 10% loss. |
| 20; 20, 60, 100, 140 | 1.05 | 0.59 | 2.1 | |
| 16; 20, 40, 80, 120, 140 | 1.05 | 0.56 | 2.0 | Chosen above that, and later given a sixth. |
| 20; 20, 40, 80, 120, 140 | 1.3 | 0.55 | 1.9 | It raised a far room's keyframes from 11 to 12 a minute. |
| 20; all seven to 140, with no insurance | 1.7 | 0.64 | 2.1 | Copies do not replace the relay's insurance. |

In Chromium, six copies at 16 kbit/s took concealment on both legs from 0.62 to 0.43%, and were better in each of six streams.
That deadline misled us. A real listener under heavy loss waits 190 ms or more from a packet's arrival, so a copy from 180 ms before is in time, and a burst takes all the copies less than half as often.
With 20, 60, 100, 140 and 180 ms, concealment on the same seeds fell from 1.0% to 0.75% on both legs, and from 1.2% to 0.65% on a far publisher's. But `sim` cannot use that copy, and `real-lessons` missed its bound by a hair.
So the copy is a sixth, for 17 kbit/s more.

**Nobody has listened to Opus at 24 or 16 kbit/s here, and no score of its quality was taken.** Music will suffer more than speech. If that proves to matter more than the gaps, drop the dense set first.

## When

- **By the loss of the last 2 s.** The relay's usual figure averages 10 s, and took 11 s to switch the copies on. Two bad reports of three take 4 to 6 s.
- **Sooner on a far link.** 2% on each leg at 150 ms rarely counted as lossy, though no resend can come in time there. Loss now counts up to three times, by the square of the round trip.
  Late sound in `sim` fell from 1.2% to 0.5%. In Chromium, on one seed, concealment fell from 0.4% to none, at the same delay.
- **Not at the cost of a full link.** In a class, one thin link's loss would make every voice larger, and so lose more. There the sound has two copies in its usual bytes.
  Our first rule went by the link's estimate. That is about twice the media on any quiet link, so every pair with a small picture got the lean set. It now needs the link to have proved too small.
- **Not for long after a short spell.** A call that opened too fast for an uplink of 800 kbit/s lost packets for 4 s, and then paid for protection for 30. A spell now ends after twice its length.

## Who gets RED

Chromium accepts RED in `setParameters` and ignores it, and drops a frame that a transform gives another payload type. Only the order in the offer works, so the relay decides.

| Option | Verdict |
| --- | --- |
| List RED first for every client with tracks, as the trial did | An earlier SDK, or a page with no worker, would then send Chromium's own copy: twice the bytes on clean links. |
| Offer again when loss begins | Not built. It needs three relays' offers over a socket that is losing packets. |
| **The client names its features when it joins** | Chosen. The join waits for the worker to report, since a transform without one silences the microphone. |

A plain client was never offered RED, so the room sends plain Opus while one is there. Such a member is sent no audio until its publisher has answered, since pion abandons a stream that starts with an unknown payload type.
The standbys learn of such a member from the owner, and keep the ban for 10 s after a takeover. Otherwise that member's sound would wait for every publisher's socket.

Firefox cannot play RED either, and at first one Firefox member switched off everyone's copies. It is now offered RED's payload type under the name of Opus, and a transform strips the copies.
It accepts only one payload type of Opus on an m-line, so its offer changes together with each publisher's. On `wifi8` it concealed 1.8% in one reading. Without the transform it heard nothing.
It gets the lower rate and the extra bytes, and none of the gain, so its own loss switches no copies on. A pair with a Firefox member thus sounded as it did, until [Firefox learned to use them](copies-in-firefox.md).
Copies hidden in Opus's own padding would need no negotiation at all. But Chromium could use them only under RED's payload type, which a transform cannot give a frame. That was not tried.

## Audio goes first

Late sound at 15% on the viewer's leg stood at 0.55% in `sim`, against a bound of 0.6, and one seed in ten missed. Hardly a frame was lost for good. The copy that got through a long burst came a few milliseconds too late.

| Change, on paired seeds | Late % |
| --- | --- |
| None | 0.554 |
| Three other sets of five copies, each with one at 160 ms | 0.58 to 0.60 |
| Insuring audio from half the risk, for 4% more keyframes | 0.540 |
| Insuring it for 10 ms longer | 0.570 |
| **On a lossy link, a tick's audio leaves before its video** | 0.509 |

Audio had gone last so that it could end a run for the kernel, and so waited behind up to 12 ms of video at the bottleneck.
