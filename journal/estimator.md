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
| 600 on a link half too small | 69% late, 39% dropped, fairness 0.40 | A full queue does not grow, so nobody cut, and each took it for a rival's and grew | Cut again while the queue is stuck, and wait 3 s before calling it a rival: 0.1% late, no drops, 0.97 |
| A download in a 300 ms queue | 99 kbit/s against its 1,772 | Behind a shared queue the delivered rate mirrors the pace, so following it starves | A floor at 0.55 of the earlier estimate, moved only by loss: 763 against 1,059 |
| 40 ms of jitter | 2.8% late | Jitter passed for a queue | Slack that follows measured jitter: 0 |
| Loss jumps from 1% to 15% | 1.7% of the tutor's frames late | The policer test compared fresh losses with a stale calm sample | Both samples fade together: 0.76% |
| A stalled receiver, under the yardstick | 18 pauses on clean links, 366 in the storm | A stall looks like a slow link until it catches up, and a 40 ms sample follows a few frames' sizes | Undo the cut when the queue clears, scale the usual rate by the stretch, and pause only for a lasting deficit: no pause in either |
| Reports that queue, half of them lost | 6 to 21% of the tutor's frames late | Lost reports passed for outages | Measure their loss, and wait longer: 1.1% |
| 12 resends into a 500 kbit/s link | 2% dropped | Thin media never tested the first guess of 2.5 Mbit/s | One probe when the media turns out thin: none |
| A 190 kB keyframe on 2.6 Mbit/s | Found by reading: it would never play | It outlasts the 460 ms that a packet may queue | More patience behind a keyframe |

A longer route is told from a queue by its shape: it jumps between two packets, and then stays level.

Policers are found by comparing the loss of packets sent in a rush with that of the others, counting only the first
loss of a run. A radio burst hits both alike. `thin` leaves no frame late behind its policer.

## Still missed

- Against the download, 14 to 25% of frames are late, and the scenario asks for 10%. Each overflow of that queue drops
  some of our packets, and a 350 ms round trip leaves no time to repair them. Aiming at 0.4% loss made it worse: 33%
  late, at 370 kbit/s.
- With round trips from 20 to 300 ms, the farthest subscriber gets about twice the nearest one's rate, since it cuts
  less often. Jain's index is 0.93 at the median, and fell below 0.9 on one seed of five.
- When the link falls to a quarter, 0.8 to 3.3% of a 100 s run is late, around a bound of 2%.

## The brief's second failure

With send times taken before the relay's queue, `TestOwnQueueCutsTheRateOnlyWithoutSocketStamps` gives 1,280 kbit/s
and 8% late frames. With them taken at the socket it gives 1,470 and 1.5%.

Our first try at reproducing it failed. Stamping only new video early changed nothing (1,472 against 1,465 kbit/s),
because the queue is the least delay of recent packets, and audio and resends had not waited.
