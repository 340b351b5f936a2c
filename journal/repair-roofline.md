# The roofline of late frames

**Problem.** We had tuned repair for a long time without knowing how much was left to gain, or where. A frame is late if it is not decodable within 500 ms.

**Method.** A model that is no part of the product played ideal senders on the viewer's links. Each leg is a row of slots of one packet, and loses every packet while it is in a burst. Nobody gives up or asks
for a keyframe. The other rows are `sim`, on 4,800 stream-seconds a cell. The cells are those of [the viewer](../tools/viewer/README.md): a is 15% loss on the viewer's leg at a round trip of 70 ms, b has it on both legs,
g at 150 ms, and h is 8% on both legs at 120 ms. "Reversed" has the loss on the publisher's leg.

Late frames, in %:

| | a | a reversed | b | g | g reversed | h |
| --- | --- | --- | --- | --- | --- | --- |
| **The limit:** an oracle that sends only between bursts | 0.005 | 0.004 | 0.04 | 0.01 | 0.01 | 0 |
| Each loss known after exactly one round trip, with no insurance and no age limit | 0.05 | 0.07 | 0.5 | 2.4 | 2.3 | 0.8 |
| The release bcdecc3, with plain clients | 1.2 | 0.8 | 5.3 | 7.0 | 6.8 | 1.5 |
| Plain clients now | 1.3 | 0.6 | 4.2 | 6.9 | 2.5 | 0.9 |
| The SDK's stand-in, with the cover | 0.05 | 0.05 | 0.18 | 0.18 | 0.14 | under 0.005 |
| Its large keyframes a minute | 1.8 | 0.1 | 4.2 | 6.6 | 0.2 | 0.5 |
| Its time on the small picture, % | 1.7 | 0.6 | 5.5 | 6.7 | 2.8 | 0.8 |
| The same at 1 Mbit/s, as [a camera in AV1](av1-cameras.md) sends under heavy loss | 0.06 | 0.005 | 0.12 | 0.26 | 0.04 | 0.01 |
| Its large keyframes a minute | 0.7 | 0 | 1.7 | 5.6 | 0 | 0.1 |
| Its time on the small picture, % | 0.6 | 0.2 | 2.1 | 5.2 | 0.8 | 0.2 |

The rows from "now" on are of f44d1b9, and the stand-in's are means of two seeds. Its late frames are a few events a cell, and good only to a factor of two.

**Our distance.** One encoding is a hundred times or more above the oracle, which no real sender can be. Against perfect feedback it is eight to twenty-five times too high near the relay, and up to three times from afar.
A short round trip brought the far publisher to that second row, since a second copy is insurance and needs no feedback. With the cover, late frames are about at the second row in a and well below it elsewhere,
and up to 26 times the oracle's. But the cover shows a late frame's moment at 180 lines, so what is left of the distance is paid in sharpness: about 0.12 dB for each 1% on the small picture, and 0.2 dB for each keyframe a minute.
At 1 Mbit/s, the breaks in a are down to the 0.9 a minute that perfect feedback leaves without insurance. In g the budget binds, and a lower rate earns fewer tokens. [broken-chains.md](broken-chains.md) counts the causes.

**What is missing is knowledge, and time to use it.** Trials on bcdecc3, with plain clients on other seeds:

| | a | a reversed | b | g | g reversed | h |
| --- | --- | --- | --- | --- | --- | --- |
| bcdecc3 | 1.4 | 0.9 | 4.8 | 6.3 | 6.3 | 1.5 |
| A pacer that is told the link's true rate | 1.4 | 1.0 | 4.5 | 5.8 | 6.3 | 1.4 |
| Reports on request, alone | 1.1 | 0.9 | 4.2 | 3.5 | 6.5 | 1.2 |
| A short round trip, alone | 1.4 | 0.5 | 4.1 | 6.4 | 2.3 | 0.8 |
| Both | 1.1 | 0.7 | 3.9 | 3.4 | 2.4 | 0.5 |
| Both, at an age limit of 2 s and with no early keyframes | 0.4 | 0.4 | 2.0 | 2.2 | 1.8 | 0.3 |

**Near a relay, the age limit is the roof.** In a, even perfect feedback leaves 0.9 repairs a minute that outlast 400 ms. Each then costs a keyframe and about 16 frames, where a late resend would have cost one or two.
The limit is a promise, so the way past it was to make a break cheap: see [cover.md](cover.md).

**What did not pay.** A better estimate of the link, as the second row of the trials shows. Sixteen changes to the constants of insurance, rank, outages and congestion, one at a time, gained 12% at most in a and 7% in g, which is about the noise.
A first sketch of an erasure code over a window did no better than resending, so it bounds nothing.

[uplink.md](uplink.md) has the short round trip's price, and [slides.md](slides.md) the limit for screens.
