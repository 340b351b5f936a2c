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

## Unequal round trips

`rfc8867-rtt` passed 70 of 100 seeds. In a trace, everyone cuts in the same episodes, about 4 s apart: the nearest to 0.60 to 0.68 of the estimate, and the
farthest to 0.66 to 0.72. A far publisher obeys late, so its backlog keeps the delivered rate up. That difference is small, but growth in proportion gave
back a quarter in each cycle, and so magnified it.

| For slowed media, 18 seeds | Jain's index | Late frames |
| --- | --- | --- |
| Before: 3% a second, a cubic ramp and 80 kbit/s | 0.905 | 0.23% |
| No fast regrowth for a backlog | 0.932 | 0.45% |
| Never believe a delivered rate above the pace | 0.938 | 2.1%, and `rfc8867-steps` fails |
| Without the 3% | 0.922 | 0.26% |
| That, with 100 kbit/s | 0.938 | 0.23% |
| Without the 3%, and a ramp of the fourth power | 0.931 | 0.15% |
| **That, with 100 kbit/s** | 0.949 | 0.13% |

On 100 fresh seeds it gives 0.943, and 98 pass. Five other bottlenecks gained 0.007 to 0.045. It costs up to 0.8% of the rate on a link of one's own that
shrinks and returns. A crowd of classes of five lost 1.6% of its rate, and went from 0.91 to 0.88.

## A crowd or a download

Tracing `rfc8867-download` showed one subscriber whose video never came back. The simulator's clock began at 1 s, so a queue in a run's first 2 s
did not count as new, and the floor was 0.55 of nothing. A relay's clock begins at a minute. With the two alike, the starving was gone, and **tight crowds
collapsed**: the flaw had kept their first members from ever getting a floor. The zeros in the table of crowds above were measured with that flaw.

Such a crowd needs 5 to 7 s to drain its queue, as its last members join behind it. After 4.5 s a third of them took it for a download's and returned at
1.5 Mbit/s. That starved the rest, who then did the same.

Late frames, with 3 to 5 seeds for a crowd and 9 to 15 for a download. The first crowd has 0.2 of its need. In the second, 30 people join 10 on 0.3.

| Option | First crowd | Second | `rfc8867-download` | A download in 100 ms of buffer |
| --- | --- | --- | --- | --- |
| Before | 59% | 50% | 15% | 60% |
| Time with heavy loss does not count | 47 | 55 | 15 | 40 |
| No rival while the queue drains | 41 | 28 | 15 | 38 |
| No rival in a connection's first 10 s | 0.1 | 54 | 15 | 36 |
| Time without a queue counts against time with one, and does not restart it; so do all below | | | | |
| Dip when young and slowed | 64 | 48 | | |
| Wait 7 s; a crowd with a 300 ms buffer still had 18% | 0.1 | 13 | 18 | 15 |
| Wait 9 s | 0.1 | 13 | 20 | 18 |
| A thin floor after 1.5 s and the full one after 12 s; that crowd had 57%, and fixed-rate video paused for 12 s | 0.2 | 11 | 12 | 4 |
| 9 s, or 4.5 s if the queue has been above its 1 s mean for 2 s | 0.1 | 27 | 15 | 18 |
| **The same with a mean over 0.5 s** | 0.1 | 13 | 16 | 18 |

The download in the shallow buffer had starved for another reason. After 10 to 20 s its lowest queue passes for the link's own delay, so the queue seemed to clear in
every cycle, and the floor lapsed for good. Loss could also wear the floor down until no video fitted, so it now stops at 400 kbit/s.

On fresh seeds, 8 for a crowd and 24 for a download, both with the relay's clock:

| Late frames | Before | After |
| --- | --- | --- |
| 80 people on 0.2 of their need | 50% | 0.06% |
| 40 on 0.3, with a 300 ms buffer | 39% | 0 |
| 30 on 0.22, with a 400 ms buffer | 71% | 46% |
| Six crowds that join lessons under way | 3.2, 3.7, 40, 41, 41, 45% | 2.8, 4.3, 23, 12, 7.4, 22% |
| A download: 2 Mbit/s and 100 ms; 1 Mbit/s; one that began before the call | 58, 27, 30% | 18, 20, 16% |
| Downloads with a short cycle, which now wait 9 s: 3 Mbit/s and 200 ms; the same with 150 ms and 4% loss | 13, 20% | **16, 22%** |
| Five other downloads | 8.8, 11, 11, 12, 55% | 9.3, 11, 11, 13, 55% |

`lossy`, the storms, `own-queue`, `thin` and `first-call` did not move.

## A picture while the verdict is out

`rfc8867-download` then left 16% of frames late, against a bound of 10%. About 6 points were the first 5.5 s, in which the relay yielded as it must to a crowd, until video paused. The rest
was one overflow every 5.5 s. Word of a drop takes 350 ms, so it costs about 230 ms of frames if the resend makes the age limit, and 700 ms if not. A first round of options got nowhere:

| Option | Late | kbit/s |
| --- | --- | --- |
| As it is | 15.7% | 743 |
| Aim at 0.5% of loss, or 0.3% | 14.1, 13.5% | 629, 573; fixed-rate video beside a download goes from 11% late to 24 and 45% |
| A floor of 0.3 of the earlier rate | 13.1% | 544; fixed-rate video never plays |
| Pace at 0.9, 1.3 or 2 times the floor | 16.1, 15.6, 14.0% | 750, 702, 679; fairness falls from 0.98 to 0.94 at 2 |
| No early keyframe beside a download | 15.9 against 15.1% | 756 |

The second round kept a thin picture through the wait. These are means of four seeds, each good to about half a point.

| Option | Late % | kbit/s |
| --- | --- | --- |
| As it was | 16.6 | 740 |
| Never cut below 330 kbit/s; the video paused all the same, and did not come back behind a queue | 15.9 | 765 |
| That, and it may come back | 13.8 | 774 |
| A floor of 350, and a pace of twice the download's floor | 11.5 | 672 |
| That, and the download's floor starts at half | 10.3 | 591 |
| That, and each resend is sent twice | 10.7 | 562 |
| That, with no early keyframe instead | 12.9 | 595 |
| **Instead a pace of 1.5 times the thin floor, and a verdict that waits three times as long** | 8.8, the median of twelve | 564 |

Insuring every packet near the top of the queue was rejected on paper: doubling the stream there would drop a quarter of it.

**The thin floor nearly cost the crowds.** Forty people who join 0.3 of their need over 8 s collapsed on 2 seeds of 24 without it, and on 8 to 11 with it. They drain their queue more slowly, and reach the verdict first.
Ending the floor at the first heavy loss helped little, and took the download back to 11 to 15%. Letting the verdict wait cured that crowd. Three crowds in deep buffers with 2% of radio loss still collapse on 12 seeds of 120, against 9 without the floor: 6 against 2 for one of them.
On clean links none does. Dips for those with a verdict changed nothing. Ending the floor from 2.5% of loss, and not 4%, gave 9 of 120, but the download then missed its bound on a third of its seeds. I kept 4%, since a download at home is far commoner than such a crowd.
A download on a link that loses more than that by itself still pauses video at first.

Other downloads, as late %; kbit/s over the first minute:

| Link and buffer | Before | After |
| --- | --- | --- |
| 2 Mbit/s, 300 ms | 19.8; 746 | 10.7; 519 |
| 1 Mbit/s, 300 ms | 21.3; 221 | 17.8; 245 |
| 3 Mbit/s, 200 ms | 15.6; 1,117 | 9.6; 676 |
| 10 Mbit/s, 200 ms | 15.0; 1,272 | 4.2; 949 |
| 2 Mbit/s, 100 ms | 18.3; 479 | 15.9; 329 |
| 5 Mbit/s, 250 ms, video that cannot slow down | 11.5; 1,359 | 11.7; 1,355 |
| 2 Mbit/s, 300 ms, the SDK | 9.4; **101** | 6.0; 445 |
| 6 Mbit/s, 300 ms, the SDK | 15.3; **101** | 4.6; 872 |

**The last two rows were a bug that no scenario had.** A picture that moves gets a higher rung only after a probe, and no probe passes behind a download's queue. So a viewer on the SDK kept the small encoding for as long as the download ran.
All of this is `sim` against Reno. No real browser has been behind a download.

## Still missed

- A crowd that has taken itself for a download does not recover. That needs a test which all of its relays make at once.

## The brief's second failure

With send times taken before the relay's queue, `TestOwnQueueCutsTheRateOnlyWithoutSocketStamps` gives 1,280 kbit/s
and 8% late frames. With them taken at the socket it gives 1,470 and 1.5%.

Our first try at reproducing it failed. Stamping only new video early changed nothing (1,472 against 1,465 kbit/s),
because the queue is the least delay of recent packets, and audio and resends had not waited.
