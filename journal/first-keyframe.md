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

## The misses that were left

`odd-faults` sets a ratio of 0.1 on `wifi8`, and two runs of five still had one late viewer, at 3.1 and 3.2 s. I blamed the budget, wrote that into the manual, and moved on.
That was mostly wrong.

**First try: keep tokens for the picture that has none** (cc13425). The other pictures spend each token as it comes. In `sim` this cut the slow viewers from 45 to 8 of 8,000.
On real relays it cut them by less than half, and two still took over 3 s. It also made 8.5% of a pair's first frames late at the default ratio, against 7.4%, so it is now for small ratios only (c89b261).

**Then I traced the slow viewers on real relays,** which I should have done first. Most had 30 kB of tokens unspent, and some had the default ratio. Each had lost part of a keyframe *and* the report on it.
Their NACKs were distrusted, so the relay never learned of it. Their requests for a keyframe were then ignored for as long as the last one was remembered: a whole second, each time.

Viewers who NACK everything and had no picture of someone after 2 s, of 8,000 on `wifi8` at 0.1, in `sim`. The last row is of another seed than the rest:

| Option | Slow | Cost |
| --- | --- | --- |
| Before | 43 | |
| Keep a keyframe's worth of tokens | 6 | 0.3 to 1 more frame in 100 is late in the first 4 s, on small ratios. |
| Keep them only from streams that already show | 31 | |
| Take a request for a keyframe as a NACK for its unreported packets | 24 | Those who spam requests had 6.2% late, against 5.8%. |
| Believe any NACK for a keyframe whose report was lost (0ac8c1b) | 9 | At 15% loss and a ratio of 0.1, 57% of a whole lesson's frames were late, against 54%. |
| **That for the first keyframe only, the kept tokens, and pass a request on once that keyframe is past repair** (7e55a8b) | 3, from 45 | Only the tokens'. |

Ordinary viewers gain less: from 213 to 110 on `mobile15` at 0.1, from 48 to 32 at 0.25, and nothing at the default.

| On real relays, alternately | Before | After |
| --- | --- | --- |
| 24,000 resumes each, on a busy machine: over 2 s; over 3 s; worst | 99; 6; 3.8 s | 4; 0; 2.3 s |
| Late frames in those six runs | 6.1 to 6.3% | 6.3 to 7.2% |
| `small-budget` on a machine of its own, the same four seeds three times: runs passed | 5 of 12 | 12 of 12 |
| Late frames in those | 5.7 to 6.3% | 5.6 to 6.1% |

The higher late share on the busy machine came with fewer bytes resent, as in one earlier run of the old build. I did not find its cause, and it did not come back.

## What is left

A browser makes a keyframe every 300 ms at most, so there are seven tries and no more. With a ratio below the link's loss, up to one viewer in a hundred still misses.
The budget is a promise too, and it wins. Smaller keyframes, by asking the publisher for a lower rate at first, were not tried.
