# The first keyframe on an empty bucket

## Problem

In `odd-faults`, a viewer on `wifi8` with a ratio of 0.1 once took 3.5 s to resume. A new connection's bucket must start
empty, so its first keyframes are the least repairable of the lesson.

`sim` has no failover, but a room whose people all join at once is the same to the core. We counted viewers who lacked one of their three
pictures after 2.2 s, which leaves 0.8 s for detection. The first guess was that greedy NACKs spent the tokens. But ordinary viewers failed
too, and traces showed keyframes at 0.1, 0.4, 0.7, 1.1 and then **2.1 s**: the publisher's limit of one a second had set in, partly
spent by viewers who already had a picture.

## Options

Viewers out of 2,000 a column, one seed:

| | `wifi8`, ratio 0 | 0.1 | 0.1, greedy | 0.1, slow | `mobile15`, 0.1 | 0.25 | 0.6 | 0.6, greedy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 54 | 5 | 8 | 9 | 24 | 2 | 0 | 3 |
| **Four more keyframes for connections under 3 s old** (8f30ad7) | 18 | 0 | 2 | 6 | 14 | 2 | 0 | 3 |
| That, and never give up a keyframe for the losses behind it | 18 | 3 | 3 | 3 | 18 | 2 | 0 | 3 |

Late frames in those first seconds fell or stayed level in every column. Borrowing the four from the usual limit would have left the next seconds without any, so they are
a reserve of their own.

## A keyframe whose chain was already broken

Found by reading: a subscription could start at a recent keyframe although the uplink had given up a later packet before the subscription was made. Nobody then asked for
a keyframe. It takes an age limit under 300 ms, or a publisher above its rate limit. The stream now remembers its newest such packet.

## What is left

A browser makes a keyframe every 300 ms at most, so there are seven tries and no more. With a ratio below the link's loss, about one viewer in a hundred still misses.
`odd-faults` sets a ratio of 0.1 on `wifi8`, and two runs of five had one such viewer, at 3.1 and 3.2 s. That looked like a regression, so the same fault was made 24 times on 45 such rooms.
Three builds, from before presets to then, had 2, 2 and 0 late in 17,000 checks each. So it is not one, though two in five is more than those rates explain.
The budget is a promise too, and it wins. Smaller keyframes, by asking the publisher for a lower rate at first, were not tried.
