# Forty relays and 74,000 people

## Problem

Failover had been tried on three relays. At full size a death is shared by 16 standbys, the store takes
2,000 joins a second, and one false takeover could start another. None of that shows on one machine.

## Making the load fit

The machines' network carries about 100,000 packets a second each. Audio alone, at 50 a second, would have been
250,000 at each relay, so scenarios got an `audio_packets` key and `peak` sends five of audio and five of video.
Feedback and keepalives are then most of the traffic: a load generator receives 27 packets a second for each person.

`bench` cannot break relays that it did not start, and is not told when someone else does. It times an
unexplained move from the last packet of the old relay. An owner sends one every 100 ms, so that errs on the
long side, and the same rule catches a takeover that cascades.

Machines save raw tallies, not reports, because percentiles do not merge.

## What broke first: the store, on three relays

A rehearsal on one machine (5,500 people, 550 joins a second, a busy CPU) collapsed and did not recover: half
had not joined after 45 s, and an API change took 17 s. Once a call took over 100 ms, the store's client opened
another copy of it every 100 ms, so slowness multiplied the load about 25 times. Copies are now limited
and changes queue. The same rehearsal then let everyone in within 15 s.

## Joins

| run | change | `clean` pairs, p99 | eights, p99 |
| --- | --- | --- | --- |
| 1 | | 1,361 ms | 1,905 ms |
| 2 | none to joins | 1,626 ms | 2,752 ms |
| 3 | a room's changes take turns on each node (f2e0c19); `GOGC=100` on the store's members | 771 ms | 863 ms |

The first guess was the thin media: at five frames a second a keyframe waits up to 200 ms. An idle cluster
showed 378 ms with it against 281 ms at 30 frames, so that was only a tenth of a second.

That larger rooms did worse pointed to contention. One relay counted 361 failed swaps in 8 s for about 380 joins
as owner: a room's people arrive together, and each loser pays for a write and a read. Profiles also showed the
store's members spending 35% of their CPU collecting garbage, at the 25% setting that suits a relay's packet history.

Both were changed in one run, so **their shares of the gain are not known**. The members then counted no
failed swap, the busiest fell from 3.8 to 2.2 cores, and the largest node grew from 774 to 960 MB. `GOGC` stays an
operator's setting, since in a cluster of three every relay is a member, and there memory matters more.

## What could not be judged: age

The taps are on the load machines, so a resend's measured age includes a real round trip. Run 1 allowed 10 ms for
that, going by the network's idle 2 ms, and saw 633 violations of a few to some tens of milliseconds. The taps
now time ICE checks, which showed 8 ms at the median, 20 ms at p99 and 44 ms at p99.9: the allowance was wrong.

Run 3 allowed 100 ms. Thirty-seven machines then saw none in 1.8 million resends. Three that stalled saw 2,742, most of
them on one whose round trips reached 417 ms. That fits packets waiting in the machine's tunnel, but does not prove it.
Judging age at this size needs a tap on each relay's own machine.

## A stalled client blamed its relay

In run 3 one load machine stalled for 1.1 s and lagged for longer, and 217 rooms were moved by complaints within a second.
The likely chain is that its people's packets stopped reaching the owners, who said so through the standbys, while pings over
TCP still got through. The Go client now drops its suspicion when it finds that it has itself not run for 250 ms, as a relay does.
That has a test, but has not been run at this size.
