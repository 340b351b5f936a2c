# The bandwidth estimator

## The problem

The relay cannot tell an encoder what to do within a frame, and most of the time sends less than the link carries.
It needs the link's real rate, for repair, and it must not take 15% of radio loss for congestion.

We did not port libwebrtc's trendline and AIMD. They cut to 0.85 of the delivered rate and regain 8% a second, which
suits a sender that fills the link. Ours sums the stretch between sends and arrivals into a queue, and while there is
a queue, reads the link's rate from the arrivals. That is a choice on paper: no port was built to compare.

## What broke it, and the fix

Figures are from `sim` unless they name the yardstick.

| Case | Before | Cause | After |
| --- | --- | --- | --- |
| 600 on a link half too small | 69% late, 39% dropped, fairness 0.40 | A full queue does not grow, so nobody cut, and each took it for a rival's and grew | Cut again while the queue is stuck, and wait longer before calling it a rival: 0.1% late, no drops, 0.97 |
| A download in a 300 ms queue | 99 kbit/s against its 1,772 | Behind a shared queue the delivered rate mirrors the pace, so following it starves | A floor at 0.55 of the earlier estimate, moved only by loss: 730 against 1,140 |
| 40 ms of jitter | 2.8% late | Jitter passed for a queue | Slack that follows measured jitter: 0 |
| Loss jumps from 1% to 15% | 1.7% of the tutor's frames late | The policer test compared fresh losses with a stale calm sample | Both samples fade together: 0.76% |
| A stalled receiver, under the yardstick | 18 pauses on clean links, 366 in the storm | A stall looks like a slow link until it catches up, and a 40 ms sample follows a few frames' sizes | Undo the cut when the queue clears, scale the usual rate by the stretch, and pause only for a lasting deficit: no pause in either |
| A 24 ms hiccup, under the yardstick | 3,415 cut to 1,422 kbit/s, and a pause | One short sample was believed whole | Cut in proportion to the queue. It also took `mobile15` from 1.64 to 1.55% late. A first guess gets no such protection, or `own-queue` goes from 0.68 to 0.78% |
| Reports that queue, half of them lost | 6 to 21% of the tutor's frames late | Lost reports passed for outages | Measure their loss, and wait longer: 1.1% |
| 12 resends into a 500 kbit/s link | 2% dropped | Thin media never tested the first guess of 2.5 Mbit/s | One probe when the media turns out thin: none |
| A 190 kB keyframe on 2.6 Mbit/s | Found by reading: it would never play | It outlasts the 460 ms that a packet may queue | More patience behind a keyframe |

A longer route is told from a queue by its shape: it jumps between two packets, and then stays level.

Policers are found by comparing the loss of packets sent in a rush with that of the others, counting only the first
loss of a run. A radio burst hits both alike. `thin` leaves no frame late behind its policer.

## Still missed

- Against the download, 14 to 26% of frames are late, and the scenario asks for 10%. Each overflow of that queue drops
  some of our packets, and a 350 ms round trip leaves no time to repair them. Aiming at 0.4% loss made it worse: 33%
  late, at 370 kbit/s.
- With round trips from 20 to 300 ms, the farthest subscriber gets about twice the nearest one's rate. Jain's index is 0.92.

## Sharing a link among publishers that adapt

After a fall to 600 kbit/s, video could stay paused for 9 s: the share sent to the publisher left out the audio, so the
slowed stream never quite fitted. Subtracting it, and slowing publishers before a backlog builds, took `rfc8867-steps` from
2.3% late to 0.9%. It also took fairness in `rfc8867-rtt` from 0.93 to 0.58.

| Guess | Jain's index |
| --- | --- |
| Near publishers obey sooner, and are cut twice for it | 0.61: wrong, or at least not the cause |
| Small shares never fill the pacer, so they never counted as tested, and never grew | 0.80 |
| Large shares raise their estimate from their own bursts | 0.84 |
| The near cut more often: count every round trip as 250 ms at least | 0.87 |
| Add 80 kbit/s a second, not 40 | 0.94 |

That broke `crowd`: 10% late, and fairness 0.69. Seven variants of it then showed that it had passed by luck. Whoever joins
behind a full queue takes the queue for the link's own delay, and keeps the full rate, while the early ones yield, take it for a
rival's, and return at their floor.

| Change | Late frames: link 0.3 of the need, a 300 ms buffer, joins over 8 s |
| --- | --- |
| None | 68 to 72%, 0 to 20%, 8 to 32% |
| Young connections that see scattered loss dip together | 0, 20%, 18% |
| That, and cutting a stuck queue by 30%, or waiting 5 s before calling it a rival's | 0, 0, 0 |

We took the dip, 25% and 4.5 s. The dip costs a link with 15% of independent loss 0.5% of late frames in a 40 s run,
all in its first 10 s. Allowing two dips at most, judged by unhurried packets alone, cut that to 0.1%, but left the smallest link 68% late again.

Fairness in `crowd` was then 0.84, because those at the full rate rode out each short queue. Slowing them when queues recur gave
0.87. Not regrowing fast until the publisher has obeyed gave 0.91, and 0.92 to 0.98 in the variants. It also slowed the recovery behind a
lossy policer, so a backlog now overrides it, at some cost: 0.83 to 0.98.

## The brief's second failure

With send times taken before the relay's queue, `TestOwnQueueCutsTheRateOnlyWithoutSocketStamps` gives 1,280 kbit/s
and 8% late frames. With them taken at the socket it gives 1,470 and 1.5%.

Our first try at reproducing it failed. Stamping only new video early changed nothing (1,472 against 1,465 kbit/s),
because the queue is the least delay of recent packets, and audio and resends had not waited.
