# A crowd keeps a shared queue full, and loses its sound

**State:** fixed by [one share for a group](../shared-links.md), which replaced the trials below. Its tests are `TestAGroupKeepsItsLinksBufferFromFilling` and `TestDownloadsInADeepBufferDoNotStopAPicture`.

**Found by:** `sim`, in [the work on the estimator](../estimator.md#a-crowd-or-a-download). A model-run outside test under load showed it on real processes and a kernel's queue.

**How it showed:** fifty students on 10 Mbit/s, of which their sound needs half. The relay paused 43 videos, and then resumed nearly all into a full queue. 7% of the sound was on time, to the end.

**Cause:** three floors of 300 to 400 kbit/s keep a picture beside a download. Each person's share was 200. Everyone took the others' queue for a download's, and held to a floor.
The floor of 350 also caught any estimate that grew past it, so a crowd with shares just below ratcheted itself up, with no loss at all.

**The first fix, now removed:** heavy loss puts the floors on trial: the estimate is halved, and has no floor, growth or probe for 3 s. All of a crowd see the same loss, so its queue drains, and a download's does not.
After a drain the link counts as a crowd's for ten minutes. The floor of 350 catches only an estimate that falls from 525 or more.

**Test:** `TestACrowdGivesUpItsFloorsForItsSound` in `internal/lab/edgecases`. Late audio in `sim`, twenty viewers, three seeds:

| Share, buffer | Before | After |
| --- | --- | --- |
| 120 kbit/s, 300 ms | 100% | 0 |
| 200 kbit/s, 100 and 300 ms | 26%, 98% | 0, 0 |
| 280 kbit/s, 500 ms | 40% | 0 |

On real processes, in one run on two cores, 89% of the sound was on time. Why that is short of `sim` was not traced. A run on d97f941 was wrong again: 15% of the sound was on time, with 33 of 50 videos paused. That was not traced either.
It is about every other run. Before [the quicker rules for a fall](../swinging-links.md), two runs had 100 and 61% of the sound on time, and with them four had 96, 28, 100 and 25%.
In the one bad run that was read, the queue never drained, though up to 40 videos were paused, and about 16 resumed into it. Probably those who join behind the full queue take it for their link's own delay.

**Cost:** in late frames. Thirty SDK viewers on 0.22 of their need, whose sound was on time before too: 2% became 8%, since small encodings have no floor there either.
One download on 1 Mbit/s with a buffer of 100 ms: 11% became 14%. Four on that link, which lose over 15%: 82% became 99%, and late sound 17% became 26%, since the least estimate leaves no room for its repair. Six other downloads moved by two points at most.

**What failed:**

| Attempt | Result |
| --- | --- |
| No floors for 30 s after runs of loss above 6% | Downloads went from 8 to 32% late to 25 to 96%, and crowds fell back when the 30 s ended. |
| Ending a trial as soon as the round trip fell | The tightest crowds probed at once, refilled the queue and stayed at 100% late sound. A download's sawtooth passed for a drain. |
| A trial on any heavy loss | Two seconds of 40% radio loss cost 5.6 s of picture. Loss with no rise in the round trip must last 6 s. |
| A trial at 8% of loss only for those at a floor | Half of one crowd never joined the trial, and later took the floor: 68% late frames on one seed of six. With those behind a queue too, 16 seeds of 16 had under 0.4%. |
| Keeping the floor of 350 in a crowd while the queue is under 45 ms | The SDK's crowd gained nothing, and others had twice the late frames. |

## Trials that are out of step

A change to the pace after an outage drew the luck of `TestACrowdThatGathersSlowlyDrainsItsQueue` anew, and it failed. It had missed on 2 seeds of 16 before, too.
The trace showed about 15 of 24 viewers on trial at any time, and 6 at their floors. Each trial failed because of the others. A trial waits for the rest of a crowd only behind a round trip of 400 ms, and this one was 390.

It now waits from 250 ms. These are three draws of 48 crowds and 80 links with downloads. The third was made after the choice.

| Rule | Crowds' late sound, % | Late frames beside downloads, % |
| --- | --- | --- |
| Before | 5.9, 3.0, 1.7 | 13.0, 14.7, 16.1 |
| **Wait from 250 ms** | 1.5, 2.2, 0.1 | 14.5, 16.7, 17.3 |
| Wait while the loss would starve a download | 1.4, 4.0 | 13.9, 15.3 |
| Give the floor up when a trial begins | 3.5, 1.1 | 16.0, 18.0 |
| End repeated trials at the same time of day | 8.4 | 13.6 |

The third row looked best on the first draw, and was worse than nothing on the second. The first row's first draw already had the new pace.

Those means hid a sharp cost, which a model found while it measured a figure for the manual. Beside several downloads in such a buffer, each trial waited, failed and was repeated at once.
So a trial that follows a failed one in the same minute waits only from 400 ms. These are twelve viewers in `sim` for 130 s, each on 2 Mbit/s with a buffer of 300 ms. Entries are frozen %; the longest freeze, s.

| Downloads | 0.5 | Every trial waits | **The first of a minute** |
| --- | --- | --- | --- |
| 4 | 12; 6 | 31; 15 | 23; 16 |
| 6 | 38; 7 | 77; 52 | 54; 16 |
| 12 | 82; 10 | 91; 17 | 85; 17 |

That is still worse than 0.5. A new draw of 32 crowds behind 200 to 350 ms had 0.19% of late sound, against 0.17%.
`TestDownloadsInADeepBufferDoNotStopAPicture` in `internal/lab/edgecases` has the middle row.

A tester, a model, found longer stops on other seeds. These are eight seeds of four viewers for 100 s, on the same link. With a buffer of 450 ms, four downloads stop the picture for 32 to 47 s, in 0.5 too.
The crowds are 96 of 24 viewers, who gather over 12 s behind 200 to 350 ms.

| Under a round trip of 400 ms | Longest freeze beside 3 downloads, s | Beside 6 | Crowds with over 10% of late sound |
| --- | --- | --- | --- |
| **The first trial of a minute waits 12 s** | 64 | 16 | 0 |
| It waits 6 s | 64 | 10 | 6 |
| It waits 3 s | 7 | 20 | 12 |
| None waits, as in 0.5 | 7 | 10 | 16 |
| None waits, and all begin at multiples of 5 s | 7 | 7 | 34 |

No rule won both. The wait stays, since a class's sound counts for more than one student's picture. Why a picture can stay off for so long after its trial was not traced. Two downloads did that once in 0.5, for 72 s.
