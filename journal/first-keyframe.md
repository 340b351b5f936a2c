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

## At 15% loss and a round trip of 200 ms

A takeover has 3 s, of which detection may take 0.8. In `sim`, with both legs this bad and everyone connecting at once, one viewer in 300 of a pair
and one in 100 of a class of six lacked a picture or a sound after 2 s. With loss on the downlink alone, none of 4,000 did. A packet that the uplink
repairs is 200 ms old when it comes, so the downlink has no round trip left for it.

Traces showed keyframes 600 to 1,000 ms apart, since each had to be seen to fail. They also showed each lost packet resent 10 to 20 times by its publisher,
who knew no round trip yet and so answered every repeated NACK. Those copies held the next keyframe up by as much as 450 ms.

Viewers who waited over 1.5 s and over 2 s, with nine changes made and then each taken out:

| | 8,000 in pairs | 1,500 in sixes | 2,400 in pairs, loss not in bursts | Kept |
| --- | --- | --- | --- | --- |
| Before | 105, 25 | 61, 10 | 103, 58 | |
| All nine | 37, 3 | 7, 1 | 6, 2 | |
| Without asking for the next keyframe at once | 53, 11 | 26, 6 | 9, 4 | Yes |
| Without slower NACKs until the publisher has a round trip | 54, 9 | 14, 1 | 8, 4 | Yes |
| Without sparing a first keyframe the dip | 38, 3 | 7, 1 | 12, 8 | Yes |
| Without letting it spend the reserve | 47, 6 | 12, 2 | 14, 1 | Yes |
| Without ranking its repairs first | 36, 4 | 14, 1 | 9, 3 | |
| Without starting at an older keyframe | 39, 3 | 7, 1 | 6, 2 | |
| Without asking again before any report | 41, 6 | 15, 0 | 5, 1 | |
| Without sparing a keyframe between two others | 36, 3 | 9, 1 | 4, 1 | |
| Without keeping tokens at any ratio | 33, 4 | 9, 1 | 11, 5 | |

These gave nothing that the counts could show: a faster pace, a blind second copy of the whole keyframe, more repeats of the request, asking the publisher for longer, and not
stopping at a break. Sending the publisher its round trip sooner took late frames in the first 3 s from 50% to 45%, but lengthened the tail where loss was not in bursts.

On a fresh seed, the four that were kept took the viewers over 2 s from 18, 15 and 55 to 1, 0 and 2. The worst took 2.2, 1.9 and 3.2 s. The median stayed at 460 ms in pairs
and 615 ms in sixes, and no option lowered it: 300 ms of it is the way there and the keyframe's length, and most keyframes need one repair on one of the legs.

## Every other request was ignored

With a burst of one packet, traces of slow viewers showed keyframes 633 ms apart, where 333 ms was meant. The relay asked again exactly 300 ms after its last request.
A publisher counts its 300 ms between their arrivals, so it ignored each request that met less jitter than the one before, and the repeat came 340 ms later.
On a link that loses 6% or more, the echoes had hidden this. The relay now waits 20 ms longer, which usually falls on the same frame.

Pictures that took over 1.2 s and over 1.6 s to appear in `sim`, with everyone connecting at once, on the same seeds:

| | No margin | 15 or 20 ms | 30 or 40 ms |
| --- | --- | --- | --- |
| 24,000 in fours, three of them greedy on `wifi8`, ratio 0.1, burst of 1,400 bytes | 417, 63 | 270, 39 | 272, 36 |
| The same with the default burst | 166, 28 | 106, 10 | 125, 8 |
| 14,400 in threes on `mobile15`, `sdk`, default budget | 604, 109 | 602, 113 | 607, 109 |

**A stream that "never resumed"** at that burst made us look for a state that the relay cannot leave. We found none. Four runs of `small-budget` with 36 rooms, a ratio of 0.08 and that burst
throughout had 1,440 stalls of over 2.7 s, in calm times too, and the longest took 9 s. Such a budget repairs no keyframe, and a viewer who is no newcomer gets a try every 2 s at most.
Nineteen were still open when their run ended, and all of those had begun in its last 5 s. One that begins near the last fault of a run would be reported as never having resumed.

On real relays the margin's gain is too rare to count. With it, that extreme budget had one resume over 3 s in 20,464 (3.08 s), against none in 20,784 without.
`small-budget` with 36 rooms had none in 20,480, and its worst took 1.9 s. Of these twelve runs the load generator fell behind in five.
