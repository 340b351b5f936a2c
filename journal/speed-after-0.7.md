# Speed and the peak, after 0.7

This work followed [the first fixes](fixes-after-0.7.md), from 57ca6be4. Its aim was the peak and crowds, rows 4.2 and 4.3 of the list of known bugs, with lost data and wrong answers beside them. Every engineer and tester named in these pages is a model.

## The targets

| Target | Result | Details |
| --- | --- | --- |
| The peak: no join fails or is refused | Met in five runs, from 516 | [The runs](peak-after-0.7.md) |
| A join takes 1 s at p99 | **Missed:** 3.5 and 6.2 s on 40 relays, and 1.5 on 72. It was 121. | |
| No resume over 3 s | **Missed:** 1 and 1,616, of which 2 were at generators that kept up. It was 5,380. | |
| Late frames of 0.5% | **Missed** on 40 relays, with 1.0 and 1.2%. 72 had 0.43%. It was 44%. | |
| Every packet can be judged | Met | |
| Row 4.3's six scripts | Right | [The line](here-or-not-now.md) |
| At 130%, every dial has its answer within 12 s | Met on the rig. [One saturated core](bugs/saturated-relay-answers-late.md) misses it. | |
| At 130%, running lessons are under 1% late | Met if sending is the limit. **Missed** [if receiving is](bugs/rush-fills-the-way-in.md), with 58%. | [Relief](relief.md) |
| No sound relay is taken for deaf | Met on the rig | |
| A returning relay has three quarters of the mean load in 45 s | Met on the rig, in 20 s. **Missed** at the peak, with half. | |
| 100 people a second beside disks that sync in 0.2 s | Met with seven nodes, at 110. Three let in about 50. | [The read index](read-index.md) |
| `plan/` ends smaller | **Missed:** it grew by about 1%. | |
| A join's CPU is no worse than 0.7's; the aim is 14 ms | Level, within much noise. The aim is **missed.** | [A join's cost](join-cost.md) |
| Streams a core are no fewer; the aim is 530 | About 3% more, and 25% more on TURN. The aim is **missed.** | [A stream's second](queue-readings.md), [TURN](cost-of-turn.md) |
| An hour's export | No sure gain: 14.5, 12.7 and 13.3 minutes on two quiet cores, in turn with 57ca6be4's 14.4, 13.2 and 13.7. Profiles had shown 7%. | [The commands](commands-speed.md) |

No other relay was measured, so nothing here compares us with one.

## Lost data and wrong answers

Of the 18 such lines in the README, ten are gone. Five have narrower cases left, two were not begun, and one is a fault of 0.6's own command. The model of bills passes 3,000 new seeds, with two exemptions fewer. Five other ranges had first shown 1 to 6 failures each, so rarer ones may remain.

## The testers

Each group of changes had a tester who had not written it, for about half an hour.

| Changes | Bugs that the changes brought | Older ones |
| --- | --- | --- |
| [The packet path](testers-of-the-packet-path.md) | One, mended | [Resends that left late](bugs/late-resend-after-a-bonds-reset.md), mended |
| [Relief](testers-of-relief.md) | One, mended: lessons that never resumed | Three, open |
| [The line](testers-of-the-line.md) | One, mended. And [`bench overload` passes less often](bugs/overload-misses-its-late-frames.md): 1 run of 6, from 3. | One, open |
| [The store, webhooks and links](testers-of-the-read-index.md) | Three. [Rooms that hang at once](bugs/rooms-that-hang-at-once-pass-for-a-queue.md) and [refused writes beside slow disks](bugs/slow-disks-refuse-writes-through-a-follower.md) are open. | |
| [Clones and pages](testers-of-clones-and-pages.md) | Four, mended. One kept a recorder from recording beside 0.7. | |
| [Bills](testers-of-pending-calls.md) | One, mended: stored lessons changed their end | One mended, and one open |

**Every group's changes had brought a bug.** Nobody has tested the testers' mends, and they were not in any run of the peak. The mend for slow disks had a data race, and was undone.

## Runs of the tests

| Run | Result |
| --- | --- |
| All of CI on 77a2e98a, at the lowest priority on a full machine | Two jobs failed, and both tests had been outdated: one played 4 s of a line that now waits 9, and one expected the old rule for a screen's sound. |
| All of CI on 501e73f3 | The race detector found the race above, and the run was stopped. |
| All of CI on 60a7e723 | One cold resume never came, which is [an older bug](bugs/no-standby-fills-a-small-link.md). The run was stopped to trace it. |
| Half of the cores taken, on the store, its members and a part of the node | Passed. The recorder's two jobs failed only for want of SeaweedFS on my path. The run was then stopped. |

## Not done

- One round with mixed releases had a double bill, and a repeat with later metadata. Both fit 0.7's known bugs, but neither was traced.
- Several new tests of the line and the store were never seen to fail without their fix.
- The open bugs marked † in the README have no test. Five of those marks are new.
- `peak-turnover` was not run, and nor was a backup at the peak.
- The scripts of earlier releases' bugs were not played again.
