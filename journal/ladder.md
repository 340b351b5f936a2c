# One ladder for every shortage

## The problem

The core's unit was the encoding. Signalling chose one by the tile's size, and the core could only pause it. In Chromium, classmates were frozen on 2.5 Mbit/s, and six small tiles on 1 Mbit/s
showed nothing: they were paused before the tutor's large video, and only the first in line was ever tried again. A pair on 1.2 Mbit/s went from 19 frames a second to none when a third person came to watch.
A relay that was short of CPU had a ladder of its own, and counted n(n−1) streams whatever was shown.

## The design

One claim for each viewer and track holds the encodings as rungs. The view is a ceiling and not a choice, so repeating it after each offer undoes nothing. `allocate` only picks rungs. `media/claim.go` turns a rung
into a role for each subscription, in one function that runs after every change, so there is no table of transitions to get wrong.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How does the page learn of a switch? | A message; nothing | Nothing. TCP is slowest just when the link is short. The page shows whichever encoding has the newest frame, and says so when it joins. Older clients play only what they asked for, so they are paused as before. |
| What goes first? | Students' videos altogether; all sharpness | All sharpness. A classmate who moves is worth more than the tutor's last decibels, and costs a twelfth as much. |
| A step that does not fit | Stop there; pass it over | Pass it over, and let later steps give way when it fits. Only one *large* paused video is tried at a time, so plain clients resume in their old order. |
| When does the old rung stop? | At the new keyframe's first packet; once reports confirm it | Once confirmed. A large keyframe takes 200 ms or more, and may fail. |
| What does an encoding cost that is not being sent? | Its last rate; the usual rate; its REMB | The usual rate, or its REMB if less. With the usual rate alone, a lone viewer on 900 kbit/s would never get the large one back. |

## What it gains

Late frames in `sim`, for the worst stream of each lesson, before and after. The weak viewer shows the tutor large and the rest small, unless the row says otherwise.

| Lesson | Before | After |
| --- | --- | --- |
| Four, all shown large, on 2.5 Mbit/s | 67% | 0 |
| Seven on 1 Mbit/s; eight on 1.5 Mbit/s | 100%; 100% | 0; 0 |
| A pair on 1.2 Mbit/s, joined by one watcher; by two | 44%; 45% | 0; 0.9% |
| The same with plain clients and two watchers | 47% | 0 |
| 6 Mbit/s dips to 0.8 for 15 s of 50 | 31% | 0.5% |
| 1.5 Mbit/s with 15% loss | 100% | 1.1% |

In Chromium, over 30 s and one run each, every tile moved throughout, with no gap over 0.4 s: six small tiles on 1 Mbit/s, the same with the tutor shown large, a class of eight on 1.5 Mbit/s, and a dip from 6 to 0.7 Mbit/s.
The pair on 1.2 Mbit/s kept 29.5 frames a second with one watcher, and went to the small encoding with two. On 1 and 1.5 Mbit/s, with no loss and with 8%, eight takeovers of such classes left no tile still for over 1.6 s. A camera that nobody watched uploaded nothing, and its picture came 0.2 s after someone looked.

## Each rule by itself

Three seeds of `sim`, with the one rule taken out.

| Rule | Without it | Its price |
| --- | --- | --- |
| The old rung runs until the new one plays | Late frames when watchers join: 0.30% for 0.14%. Nothing on a dip, where the old rung is late anyway. | Both encodings for a round trip. |
| No keyframe for a large encoding that is being left | 0.8 keyframes a minute for 0.5, on a dip | None seen. |
| A rise needs a probe that has just passed | Four large tiles on 2.5 Mbit/s flap: 2 keyframes a minute for 0, and 0.11% late for 0 | A pair on 500 kbit/s is small 42% of the time, not 10%, but with 0.2% late for 0.7%. |
| Probes rest up to 8 s | Late audio on a weak link: 0.08% for 0.03% | After a dip, the picture is small about 2 s longer. |
| The stay on the low rung doubles | 7.6 keyframes a minute for 5.8, when tokens are short | More time on the small picture: 7.6% for 4.3%. |
| Others give way down to 600 kbit/s | The plain pair with watchers: 48% late for 0. With the SDK, the weak viewer is small. | The watchers get 900 kbit/s, not 1,500. |
| A screen costs its mean | Nothing moved, since a screen's backlog no longer counts for 3 s either. A direct test holds it. | A video on a screen is believed only after some seconds. |

## Wrong guesses

**That tokens should lower everyone.** With a `ratio` of 0.1 at 15% loss, lowering cut an uncovered viewer's lesson from 16.8% late to 6.9%, and at 0.05 from 33% to 12%. For a covered viewer it made
things worse, from 1.5% to 5.1%. Tokens are earned by media, and the large encoding was earning those that repaired the small one. So a covered viewer is left alone, at the price of 27 keyframes a minute for 19.

**That an encoding which nobody needs can be taken to be on.** It is silent either way. So each camera that was off counted as a small encoding that might start, and six of them took the whole of a thin link's share.
Seven silent students on 1.2 Mbit/s each then saw the tutor small 78% of the time. A track is now off if neither encoding comes and one has been needed for a second, and it then costs nothing on any rung. They get 926 kbit/s, as a lone student does.

**That probes worked.** At a round trip of 180 ms a lowered picture never became large again. A probe was judged as soon as the next unreported packet was not part of it, and on a far link that is true before reports
have reached its start. It had gone unnoticed, probably because a paused video also resumes once the estimate has grown by itself. Now the probe's last number must be covered, and the time on the small picture fell from 13.1% to 5.8%, as on a near link.

## CPU

The shedder keeps its allowance, and spends it on four steps where it had two. A room reports what it would forward under each, weighed by packets: 0.75 for a large camera, 0.06 for a small one and 0.25 for audio.
A plain lesson with everything on counts exactly as before. Audio counts even when it is muted: otherwise a room of silent people would show a stream's price as far too high, and the relay would remember that.
The cluster still books n(n−1) for a room, since it cannot know the views of people who have yet to come. The relay converts, by the ratio of forwarded to booked among its running lessons.
These weights are reasoned from packet rates. They were tested on the capacity model, and not measured on a loaded relay.

## The promises

`TestThePromisesHoldAcrossRandomSwitches…` plays a class through random views, CPU limits, links, budgets, a second connection and a removal, under the checker that `bench` uses. On 400 seeds no packet was altered, no nonce repeated,
and no resend was over the budget or the age limit. The removed member got and gave nothing, and every picture flowed again within 3 s of the last change. It has no cluster, so it says nothing of a takeover.
For plain clients, the report of `lossy` was the same before and after.

One bound is fragile. The crowd on a tight link misses its fairness of 0.85 on about one seed in twelve, both before and after, when one joiner's base delay hides the queue and it keeps its full rate. Any change of timing draws those seeds afresh.
That no longer shows. On 72 seeds of a later build the lowest fairness was 0.854, and on 24 with [the thin floor](estimator.md#a-picture-while-the-verdict-is-out) 0.907. The same blind joiner still brings down about one in ten of crowds in deeper buffers.
