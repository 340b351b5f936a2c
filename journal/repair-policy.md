# Which packet to send next

## The problem

On `mobile15` the round trip is 85 ms, a report comes every 62 ms, and 15% of both media and feedback is lost in
bursts. A packet gets about three tries by NACK before it is 400 ms old, and one failure costs half a second of
picture. The target was 2% late frames with loss on the subscriber's leg, and 7% with loss on both.

All figures are from `sim`, as late frames on those two rows: **down** and **both**. A run had 80 to 1,800
subscribers for 30 to 150 s, on other seeds than the scenarios'. Small runs vary by about 5% of the figure.

## What was tried, in order

| Step | Down | Both | Kept |
| --- | --- | --- | --- |
| Resend on NACK or report; up to four blind copies packed against the deadline (`d6aa473`) | 15.2 | 22.1 | no |
| Track each copy's fate, so that a lost copy does not condemn a packet | 9.5 | 17.1 | yes |
| The same with no blind copies | 11.3 | 20.3 | |
| Turn gentle only after a silence that is long for this link, and price insurance by the backlog | 5.2 | 12.9 | yes |
| Search 19 constants of that policy, 200 runs (`c11fa47` has the policy) | 4.2 | 12.0 | no |
| Infer loss from a report that stops short | 3.7 to 4.1 | 11.4 to 11.7 | yes |
| One queue, ranked by age and risk, in place of priority classes (`9a3346e`) | 3.3 | 9.8 | yes |
| Search its constants | 2.5 | 8.5 | yes |
| Ask for a keyframe by risk; hold the estimate near a known limit; repeat upstream NACKs every 10 ms | 2.1 | 7.2 | yes |
| NACK upstream before the gap shows, when the uplink goes quiet | 2.1 | 5.2 | yes |
| Suspect the resends next to a NACKed packet | 1.95 against 2.14 | | yes |
| Two more searches, and ranking a packet's last chance higher | 1.7 | 4.8 | yes |
| Assume the worst of a 250 ms silence, and ask for a keyframe | 1.65 against 1.73 | | yes |
| Cut the estimate in proportion to the queue; rank insurance lower while new video waits | 1.5 to 1.6 | 5.2 | yes |

These gained nothing, or lost:

| Idea | Down | Against |
| --- | --- | --- |
| A ratio of 0.75, or 1 | 2.55, 2.23 | 2.53, 2.20 |
| Rank packets from before the newest keyframe lower, by 50 or 200 ms | 2.15, 2.36 | 2.14 |
| Measure the link from long trains of packets (`2f31df5`) | 2.20 | 1.73 |
| Correct the delivered rate upwards for jitter, by 5 or 10 ms | 2.26, 2.40 | 2.11 |
| Pace 6% above the estimate, or in bursts of 15 ms | 1.74, 1.77 | 1.73 |
| Take losses from repeated reports too | 1.71 | 1.73 |
| Plan for the last second's loss as well as the last ten's | 1.89 | 1.85 |
| Ask for the keyframe at 220 ms of age, not 280 | 2.25, with 2.4 times the requests | 2.11 |
| A tick of 2.5 ms, at the price of twice the wake-ups | 1.55 | 1.62 |
| No insurance for audio | 1.94, with late audio at 5.7% | 2.20, and 2.5% |

## What limits it

The link. With the classes policy, a link ten times as wide gave 1.15% where the real one gave 4.36%, and 0.53% with
a large budget too. Repairing a 150 ms burst takes 75 ms of the link, which the next burst hits nearly half of the
time. Every blind copy delays packets that are surely needed. That is why ranking beat thresholds, and why pacing at
the link's true rate, given by an oracle, gained only another 3 to 10%.

The failures that remain are two or three bursts in a row, mostly with the feedback lost too. Real sockets add up to a tenth
to the simulator's figure, so the second target, 1.6%, has no margin, and a 30 s run on a busy machine can miss 2% as well. Forward error correction would be the next attack, since a coded
packet repairs whichever one is missing.

One more lever was left alone. Browsers repeat NACKs once a round trip, and learn the round trip from the relay.
Understating it would bring NACKs every 20 ms, but would also mislead the jitter buffer and `getStats`.

On `wifi8`, a seed of `lossy` fails by chance. Its subscriber's leg had 32 failures in 60,000 stream-seconds, of 12 frames each. That is 1.3 in a run, whose
bound allows three. One run of 2,000 subscribers for 60 s for each option, and none was kept:

| Late frames | `wifi8`, down | `wifi8`, both | `mobile15`, down | Price |
| --- | --- | --- | --- | --- |
| As it is | 0.019% | 0.048% | 1.57% | |
| Accept 0.3 of the risk under 12% loss | 0.021 | 0.055 | 1.58 | 21% resent, not 19% |
| Ask for a keyframe at a third of the risk | 0.019 | 0.047 | 1.64 | Twice the keyframes |
| Call a silence an outage 100 ms later | 0.017 | 0.049 | 1.55 | Less care in a storm |
| Take the usual loss for half as much again, in a silence | 0.016 | 0.041 | 1.54 | The same |

With so few failures, all of these are within noise. So is `mobile15` against its 1.6%: the median was 1.62% on 20 seeds, and 1.55 and 1.56% on 20 and 40 with
the simulator's clock moved, and no change to repair.

## What it costs

On `mobile15` the relay resends 47% where mediasoup resends 20%, and causes about 12 keyframes a minute (2 if it never asks early, for 2.0% late) where
mediasoup, which resends for 2 s, causes almost none. On `wifi8`, insurance at the full accepted risk resent 12% and left
0.027% of frames late. Accepting a quarter of that risk resends 19% and leaves 0.02%. We chose the second, because late frames come first
and the link has room. On `wifi2` it resends 2.2%.

## Wrong guesses

- That the bucket would bind. It is nearly full on every built-in link at the default budget.
- That holding video in a silence would help a lossy link. Most silences are lost reports, and each search pushed the
  threshold out until it never applied. It stays for real outages; see [outages.md](outages.md).
- That a report which stops short proves a loss. On a crowded uplink it broke sound chains, and under the yardstick
  it resent 2.7% on lossless links. It is now a suspicion, weighed by how often it has been right.
- That a NACK is always true. A subscriber who NACKs everything broke its own chain for up to 25 s on a small budget,
  and one whose NACKs come late lost 5 to 8% of its room's frames. Distrust after a few false NACKs brought that to 0.4%.
- That a new connection may start at a recent keyframe. The same person's last connection may have had it, which
  makes it a resend from an empty bucket. Random scenarios found that, as 286 violations in one run.
- That a higher age limit is simply better. Planning against 800 ms gave 5.4% where 400 ms gave 4.7%. Planning for
  400 ms and resending until 800 gives 2.9%.
