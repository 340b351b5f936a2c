# An outage that 600 subscribers share

## The problem

After 300 ms of darkness on a link that runs at 80%, other relays offered it 2.6 to 3.6 times its capacity. The 600
may be on 40 relays, and each one's own probing sees only an access link of twice the media rate. So nothing can be
coordinated, and the estimate is no guide.

## The choice

When feedback is overdue, hold new video, and send each unconfirmed packet once more just before its deadline.
That is a delayed replay at the usual rate, and it gets through if the outage ends within the age limit, even when
the round trip is too long for a NACK. Then catch up at 1.18 times what the link usually carries.

| `sim`, 600 subscribers | Peak load | Queue drops | Tutor's frames late | Recovery |
| --- | --- | --- | --- | --- |
| `storm` | 1.06 | 0 | 1.2% | 0.97 s |
| `storm-far` | 1.03 | 0 | 3.2% | 1.18 s |

With the defence out, 60 subscribers offer 1.7 to 1.8 times the capacity, and lose up to 4% in the queue.

The design suggested a random stagger. It was never needed: a pace limit does the same, and report timers already
spread the restarts over 62 ms.

## What failed

| Option | Result |
| --- | --- |
| One threshold for every link, 130 ms overdue | `mobile15` goes that quiet by chance every few seconds: 9.5% late against 4.8% without. The threshold now grows with the link's loss. |
| A catch-up pace of 1.25 times the media | `mobile15` needs 1.5 just to keep up. It now includes the link's usual repair. |
| The gentle pace only after that threshold | Blind copies before it made a peak of 1.54 in `storm-far`. It starts 80 ms sooner. |
| The gentle pace in every silence | 2.05% late on `mobile15` against 1.74%. |
| Ending it once the backlog is gone | A broken chain has no backlog, so keyframes and their repairs came at full pace: peak 1.43, recovery 2.4 s. It lasts a second at least, and the outage no longer counts as the link's loss. |
| A full second of it after any outage | A link that has just turned bad passes for one: 0.68% late in `own-queue`. A brief outage now gets 450 ms, for 0.61%. With 100 ms, a 100 ms outage peaked at 1.35. |
| No floor under it | Audio repair took all the pace of a still screen, and its keyframe never came. |
| NACKing upstream after any outage | After 900 ms, the uplink dropped 1.7% and recovery took 1.8 s. Asking for a keyframe gives no drops and 0.38 s. At 450 ms repair is still better: 4.1% late against 4.8%. |

## Other storms

One run of 100 subscribers each, with one thing changed from `storm`. Outages of 100 to 2,000 ms, a 30 ms buffer, a link
at 89%, a 40 ms delay and classes of five all peaked at 1.17 or less. Bad access links behind a shared link that has no room
for their ordinary repair did worse: 1.34 for `wifi8` at 80%, with 0.05% dropped, and 1.21 for `mobile15` at 74%.
