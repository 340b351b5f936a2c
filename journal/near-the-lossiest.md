# Running a lesson near its lossiest member

## The problem

A repair takes a round trip on the link that lost the packet. In a model-run outside test, a relay near a student at 15% loss gave 0.3% frozen at 41.6 dB, and one across an ocean 3.6% at 37.6.
A room that names no region ran where its first member arrived, and that is usually the tutor, on the good link.

## Options

| Option | Verdict |
| --- | --- |
| Go by the node that each member dials first | That is near them only behind a name that routes by location. Otherwise it is chance, and rooms would move the wrong way. |
| Remember the last lesson | Most rooms are used once. |
| Have clients time each region | It needs a new message, and does nothing for clients that exist. |
| **Use the second standby as the probe** | Every client already connects to it, and answers its checks. Chosen. |

## The rule

Once a member loses 3%, the owner takes each member's least round trip. It then makes a relay of another region the second standby, and writes those figures into the record in the same write.
That relay measures its own, and takes the room if the mean, weighted by loss, is under 0.7 of the owner's and 30 ms less. So no message between nodes was added.
The first standby stays near and warm throughout. A region is tried only if it is no farther than the farthest member, and once for each owner and each arrival.

Two equally lossy members on two sides give the same mean anywhere between them, so they stay. Observers and recorders count for nothing.

## The cost

Each region tried is one handshake for each member, and one write. After the move the room has no warm standby for about a second, since it passes over the first.

## On real processes

Nine nodes stood in three regions, 40, 110 and 150 ms apart, with 60 rooms that named none. Every second person lost 10%, on thinned media. In one run, 20 rooms moved within a minute, with no gap over 1.4 s and no broken promise.
But 50 of 126 people were still in another region, most of them 40 ms away. With no moves, about 84 would be. We have not traced why those stayed.
