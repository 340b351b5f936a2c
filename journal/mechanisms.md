# What each mechanism of the media core is worth

## The problem

The core's policy had grown one rule at a time, each fitted to the built-in links. A review took out 26 rules, and for 19 no test failed.

## Method

I listed 115 mechanisms, each as a change of text that takes it out, and compiled a core without each. They played 70 short cases on links that nothing was
fitted to: other loss rates, bursts and round trips, stalls, jitter, policers, outages, crowds, downloads, muted people, screens and tiles. Each core played
the cases of its kind on 4 seeds, against 12 of the whole core. Those that showed nothing then got cases made for their purpose, the built-in scenarios, and larger runs.

`internal/media/testdata/mechanisms.yaml` lists the 108 that remain. `go test ./internal/media -run HeldBy -take-out` compiles each out, and checks that its test fails.
CI checks only that the list still matches the code. A mechanism whose cost is small or rare is held by a direct test of the rule, which shows that it works, but not that it pays.
The cases that hold a mechanism are in `scenarios/untuned`. The others were not kept.

| | Released (38a3309) | Before | After |
| --- | --- | --- | --- |
| Mechanisms | | 115 | 108, of which four are new |
| Named constants in `internal/media`, of any kind | 218 | 227 | 217 |

That is less pruning than I expected. Most rules pay on links that they were not fitted to.

## Deleted

| Mechanism | Note |
| --- | --- |
| Undo a cut when the queue clears; a probe of the first guess; a failed probe lowers the estimate; no growth while recovering | Nothing moved. The first two were made for faults under the yardstick, which I did not run again. |
| A second law of growth; slowing publishers on a backlog | Nothing moved. |
| Resend at once above a risk of 0.5; discount a silence by the loss of reports | Late frames × 0.94 to 1.04. |
| The uplink's test for a policer | It never steered: 48% of frames were late with it, and 38 to 43% without. |
| No further cut of an uplink that drains; the newcomers' reserve of keyframes | Merged away. |

Checking the deletions together mattered. Five more looked idle alone on 4 seeds, and were not: `suspect-lossless`, `obeyed`, `tutor-lead`, `least-careful-pace` and
`resume-uncongested`. Two that I did delete (c6a2220) came back when whole scenarios were compared with the release: `proportional-cut` and `first-guess-unproven`.

## Merged

- **One link model** (d439a85). Two types and some arithmetic by hand became `meter.Average` and `meter.Link`.
- **One keyframe policy** (e0260a2). Nine places asked, under three allowances. They now report a risk, and one bucket pays. At first any viewer who needed two keyframes in a row
  paid double, which took `budgets` from 4.4 to 4.7% late. A lone viewer harms nobody, and sparing it gave 3.6%. The price is on an uplink that is choked for good: 56 keyframes a minute, not 46.
- **One delay controller** (d6dd760). I expected the downlink's law to be too eager for a publisher. It was better wherever it differed: on an uplink that shrinks, 3.5% late for 6.0%;
  in a crowd of uplinks, a fairness of 0.93 for 0.83; after a longer route, 1,500 kbit/s for 1,380. It has not been tried against a real browser's encoder.

No merge was reverted.

## A test that had passed by luck

The deletions made `TestCrowdOnATightLinkDoesNotTakeItselfForADownload` fail. On 22 seeds, the core from before them missed its fairness on ten or more. I first blamed `recurring`,
and widening it changed nothing. A trace showed three members on a rival's floor. The mean of a queue that has filled approaches it from below for ever, which passed for a download's creep.
Asking for 2 ms above the mean (fa426d3) leaves one miss in 30 seeds. A crowd on 0.18 of its need, or on 0.3 with a 330 ms buffer, still collapses on about one seed in 15.

## Released against new

Five seeds each, and two of `soak`. Each cell is old, then new. The storms and `crowd` had a third of their lessons, `peak` a hundredth, and the other large ones a tenth. The release
cannot read `cameras-off`, `storm-muted` or `real-lessons`, so their old figures are from just before this work.

| Scenario | Seeds passed | Late frames, % | kbit/s |
| --- | --- | --- | --- |
| `access-outages` | 5/5, 5/5 | 12.24 ± 0.17, 11.89 ± 0.13 | 1329, 1334 |
| `address-changes` | 5/5, 5/5 | 9.36 ± 0.08, 9.25 ± 0.10 | 274, 274 |
| `budgets` | 5/5, 5/5 | 4.37 ± 0.06, 3.56 ± 0.02 | 1439, 1452 |
| `cameras-off` | 5/5, 5/5 | 0.00 ± 0.00, 0.00 ± 0.00 | 922, 927 |
| `capacity-classes` | 5/5, 5/5 | 0.00 ± 0.00, 0.00 ± 0.00 | 1500, 1500 |
| `capacity-clean` | 5/5, 5/5 | 0.00 ± 0.00, 0.00 ± 0.00 | 1500, 1500 |
| `capacity-storm` | 5/5, 5/5 | 0.17 ± 0.02, 0.18 ± 0.02 | 1496, 1496 |
| `capacity` | 5/5, 5/5 | 0.03 ± 0.01, 0.04 ± 0.02 | 1500, 1499 |
| `crowd` | 5/5, 5/5 | 0.00 ± 0.00, 0.00 ± 0.00 | 625, 632 |
| `first-call` | 5/5, 5/5 | 2.19 ± 0.07, 2.19 ± 0.34 | 1467, 1467 |
| `lossy` | 4/5, 5/5 | 1.13 ± 0.05, 1.12 ± 0.05 | 1486, 1486 |
| `lying-client` | 5/5, 5/5 | 0.00 ± 0.00, 0.00 ± 0.00 | 1500, 1500 |
| `on-the-hour` | 5/5, 5/5 | 0.00 ± 0.00, 0.00 ± 0.00 | 1498, 1498 |
| `overload` | 5/5, 5/5 | 0.00 ± 0.00, 0.02 ± 0.02 | 1497, 1496 |
| `own-queue` | 5/5, 4/5 | 0.32 ± 0.09, 0.34 ± 0.05 | 1495, 1495 |
| `peak` | 5/5, 5/5 | 0.01 ± 0.00, 0.01 ± 0.00 | 8, 8 |
| `rfc8867-download` | 0/5, 0/5 | 15.55 ± 0.67, 15.60 ± 0.67 | 756, 751 |
| `rfc8867-feedback` | 5/5, 5/5 | 14.01 ± 0.21, 13.49 ± 0.16 | 1173, 1177 |
| `rfc8867-latecomer` | 5/5, 5/5 | 1.38 ± 0.21, 1.48 ± 0.21 | 810, 807 |
| `rfc8867-rtt` | 5/5, 5/5 | 0.22 ± 0.10, 0.15 ± 0.08 | 599, 600 |
| `rfc8867-steps` | 5/5, 5/5 | 0.96 ± 0.12, 1.00 ± 0.14 | 788, 783 |
| `rush` | 5/5, 5/5 | 0.00 ± 0.00, 0.00 ± 0.00 | 8, 8 |
| `real-lessons` | 0/5, 0/5 | 6.85 ± 0.05, 6.03 ± 0.04 | 1196, 1203 |
| `soak` | 2/2, 2/2 | 0.29 ± 0.00, 0.32 ± 0.01 | 1494, 1493 |
| `storm-far` | 5/5, 5/5 | 2.36 ± 0.08, 2.26 ± 0.06 | 1474, 1475 |
| `storm-muted` | 5/5, 5/5 | 0.36 ± 0.05, 0.31 ± 0.03 | 1495, 1496 |
| `storm` | 5/5, 5/5 | 0.45 ± 0.04, 0.49 ± 0.07 | 1494, 1493 |
| `thin` | 5/5, 5/5 | 3.68 ± 0.03, 3.63 ± 0.05 | 1415, 1415 |
| `two-limits` | 5/5, 5/5 | 2.13 ± 0.10, 2.33 ± 0.11 | 1247, 1248 |

Two rules for further copies into a silence were deleted for this table, and then put back. They hardly move late frames, but `storm-far` recovered in 1,213 ms without them, against 980 with them and 1,004 in the release.

Two more were put back after `bench` missed `own-queue` on 4 of 9 runs, where the release missed none. On five seeds each had seemed to move nothing. Over 24, the tutors' late frames were
0.68% in the release, 0.79% without both, 0.75% with `waiting-handicap`, 0.72% with `brief-outage`, and 0.68% with both. So five seeds cannot show that a rule is idle, and other deletions may have small costs too.

Slightly worse beyond the spread are `two-limits` and `soak`. In `real-lessons`, which both miss, `both` makes 29.7 keyframes a minute for 28.1, and
`lecture` has 0.39% of late audio for 0.28%. The seed of `own-queue` that failed had 1.01% for 1%; the means are 0.63 and 0.69%.

The first picture from the start of a join, at 15% loss on both legs, with 2,000 viewers on each of 5 to 13 seeds. Each cell is the median, p99 and p99.9, in ms:

| Link | Before | After |
| --- | --- | --- |
| `mobile15` | 693, 1,372, 1,706 | 693, 1,344, 1,734 |
| A round trip of 200 ms | 1,522, 2,595, 3,135 | 1,523, 2,580, 3,181 |
| The same in classes of six, with 420 viewers | 1,356, 1,694, 1,845 | 1,356, 1,694, 1,844 |
| The same in pairs, with loss that is not in bursts | 1,617, 2,627, 3,420 | 1,617, **2,845**, 3,523 |

The last row was 2,621 after the merges and deletions. It rose with 9bc3097, which takes resends out of the REMB, and is 2,678 with that reverted. That now applies only once a limit has been found. The row was not measured again.

## The mechanisms that remain

Costs are from before the last two were put back. Those in bold are not shown to pay, and are the next to question. The ones for a first keyframe stay because a resume has little margin,
and their faults were one in thousands on real relays.

| Name | What it does | Without it | Held by |
| --- | --- | --- | --- |
| `outage-hold` | Hold new video in an outage | `storm`: late tutor frames 1.59% → 9.2% | `untuned/storm` |
| `insurance` | Copies sent unasked | `loss-far`: late frames 8.88% → 30.9% | `untuned/loss-far` |
| `audio-insurance` | Insure audio that was sent once | `loss-both`: late audio 11% → 13.2% | `untuned/loss-both` |
| `scarcity` | Fewer copies as the bucket empties | `loss-budget`: late frames 1.49% → 3.19% | `untuned/loss-budget` |
| `cheap-insurance` | More copies on a good link | `loss-snug`: late audio 0.48% → 0.932% | `untuned/loss-snug` |
| `reserve` | Tokens that insurance leaves | `open-far`: resent 44.6% → 46.1% | `TestOnlyAFirstKeyframeMaySpendTheReserve` |
| `burstiness` | A copy is likelier to be lost | `loss-both`: late audio 11% → 12% | `TestACopyIsRiskierThanTheAveragePacketAndMoreSoOnceItIsOverdue` |
| `unnacked` | No NACK is good news | `loss-snug`: resent 24.1% → 30.7% | `untuned/loss-snug` |
| `silent-gain` | Overdue is likelier to be lost | `loss-budget`: late audio 1.52% → 1.87% | `TestACopyIsRiskierThanTheAveragePacketAndMoreSoOnceItIsOverdue` |
| `silent-repeat` | A further copy into a silence has a risk of its own | `storm-far`: recovery 0.6 to 0.8 s → 0.8 to 1.7 s | `untuned/storm-far` |
| `silent-sooner` | And leaves sooner | `storm-far`: recovery 0.6 to 0.8 s → 0.8 to 1.4 s | `untuned/storm-far` |
| `trust` | Weigh suspicions by their record | `up-small`: resent 4.32% → 8.83% | `untuned/up-small` |
| `suspect-lossless` | No suspicion without loss | `rfc8867-latecomer`: queue drops 0.003 → 0.19% | `TestASuspicionBringsACopyOnlyOnALinkThatLosesPackets` |
| `suspect-tail` | Suspect what a report stops short of | Late frames and late audio × 1.08 at 14% loss | `TestAReportCastsSuspicionOnWhatItShouldHaveCovered` |
| `suspect-neighbours` | Suspect a NACKed packet's neighbours | Late frames × 1.10 at 14% loss, **about the spread** | `TestANACKCastsSuspicionOnTheResendsThatLeftWithItsPacket` |
| `last-spacing` | The last copy may come sooner | `loss-far`: kbit/s 1,444 → 1,428 | `TestOnlyTheLastCopyFollowsWithinABurstOfTheOneBefore` |
| `no-insurance-congested` | No insurance into a queue | `download-shallow`: resent 7.63% → 23.6% | `untuned/download-shallow` |
| `try-bounds` | Bounds on the length of a try | `loss-far`: keyframes a minute 26.8 → 41.8 | `untuned/loss-far` |
| `overtaken-insured` | Insure what the uplink repaired | `loss-far`: late frames 8.98% → 17.7% | `untuned/loss-far` |
| `audio-lead` | Audio repairs rank first | `loss-heavy`: late audio 2.1% → 4.32% | `untuned/loss-heavy` |
| `blind-handicap` | Insurance ranks behind | `loss-snug`: late frames 0.356% → 3.56% | `untuned/loss-snug` |
| `risk-handicap` | And the more, the less its risk | `loss-snug`: late frames 0.356% → 3.86% | `untuned/loss-snug` |
| `last-call-lead` | A last chance ranks ahead | `big-down`: late frames 1.37% → 1.64% | `TestAPacketsLastChanceRanksAheadOfItsEarlierOnes` |
| `early-keyframe` | Ask for a keyframe by risk | `open-far`: fairness 0.948 → 0.932 | `TestALargerClassNeedsAHigherRiskButNeverMoreThanCertainty` |
| `early-keyframe-silence` | And assume the worst of a silence | Late frames × 1.07 to 1.10 at 14% loss, **about the spread** | `TestALongSilenceThatIsNoOutageRaisesTheDoubtInAPicture` |
| `early-keyframe-viewers` | Less readily in a class | `loss-class`: keyframes a minute 19.7 → 28.4 | `TestALargerClassNeedsAHigherRiskButNeverMoreThanCertainty` |
| `late-audio-dropped` | No late audio into a queue | `download-shallow`: late audio 12.2% → 13.9% | `untuned/download-shallow` |
| `whole-gap` | A gap is repaired whole or not at all | p99 of first pictures on a small budget 939 → 1,049 ms | `TestUnaffordableGapCostsNoTokenAndBringsAKeyframe` |
| `distrust` | Ignore a false NACKer | `greedy`: late tutor frames 0.931% → 34.1% | `untuned/greedy` |
| `opening-nack` | But not for a first keyframe | **None seen;** see [first-keyframe.md](first-keyframe.md) | `TestADistrustedNACKIsBelievedOnlyForAFirstKeyframeWhoseReportWasLost` |
| `opening-tokens` | Keep tokens for a first keyframe | **None seen;** the same | `TestOnASmallBudgetAPictureThatHasYetToAppearIsRepairedFirst` |
| `opening-repeat` | Repeat first keyframes on a far link | **Within the spread:** p99 of first pictures 2,580 → 2,636 ms | `TestFarLossyNewcomerIsSentKeyframesWithoutWaitingForEachToFail` |
| `opening-request` | Pass on a newcomer's request sooner | **None seen;** the same | `TestARequestIsPassedOnOnceAFirstKeyframeIsPastRepair` |
| `opening-reserve` | A first keyframe spends the reserve | **Within the spread:** 2,580 → 2,614 ms | `TestOnlyAFirstKeyframeMaySpendTheReserve` |
| `opening-no-dip` | No dip before the picture | `open-iid`: kbit/s 677 → 648 | `TestScatteredLossDoesNotSlowAPictureThatHasYetToAppear` |
| `first-report-lost` | A lost first report is a loss | `open-near`: p99 of first pictures (ms) 1,365 → 2,259 | `untuned/open-near` |
| `loss-prior` | Assume a bad link at first | `open-far`: late frames 48.7% → 52% | `TestASilenceIsNoOutageOnALinkThatIsLossyOrHasYetToShowWhatItIs` |
| `useful-age` | Plan for 400 ms at most | `loss-age`: late frames 2.18% → 6.38% | `untuned/loss-age` |
| `up-fast-repeat` | Repeat upstream NACKs fast | `loss-far`: late frames 8.98% → 13.5% | `untuned/loss-far` |
| `up-repeat-per-missing` | Slower for a large gap | `open-iid`: p99 delay (ms) 790 → 900 | `TestALargeGapIsAskedForLessOftenThanItsResendsCanLeave` |
| `up-ask-once` | Once, behind a queue | Slides on 500 kbit/s: resent 31% → 69% | `TestAPublisherBehindALongQueueIsSeldomAskedAgain` |
| `up-knows-rtt` | Slowly until the publisher has a round trip | `open-iid`: late audio 30.9% → 34.6% | `TestPublisherThatKnowsNoRoundTripYetIsNotMadeToResendWithoutEnd` |
| `up-tail` | NACK before the gap shows | `loss-far`: late frames 8.98% → 10.6% | `TestABurstOnALossyUplinkIsAskedForBeforeItEnds` |
| `up-write-off` | No repair of an upstream outage | `storm-dark`: late frames 30.8% → 43.1% | `untuned/storm-dark` |
| `up-queue` | Steer the uplink by delay | `up-small`: late frames 3.53% → 28.1% | `untuned/up-small` |
| `up-standing` | A lasting queue is no jitter | 15% loss on 800 kbit/s: late frames 1.2% → 7.6% | `TestAThinLinksOwnTimeOnTheWireHidesNoStandingQueue` |
| `up-inherited` | A new owner knows a thin uplink | The median resume on such links, 0.5 s → 7 s | `TestAPublisherHearsOfAnInheritedLimitInItsFirstTick` |
| `remb-hurry` | Send a lower limit at once | `rtts`: late frames 0.0593% → 1.8% | `untuned/rtts` |
| `kf-publisher-limit` | The keyframe allowance | `greedy`: keyframes a minute 28.7 → 36.1 | `TestOneViewerGetsHalfOfTheAllowanceAndLeavesOthersTheirKeyframe` |
| `kf-viewer-quota` | One viewer pays double | `greedy`: keyframes a minute 28.7 → 36.1 | `TestOneViewerGetsHalfOfTheAllowanceAndLeavesOthersTheirKeyframe` |
| `kf-echoes` | Repeat a PLI against loss | `open-iid`: kbit/s 677 → 651 | `TestARequestIsRepeatedOnlyOnALossyLink` |
| `kf-idle` | Ask a silent video seldom | Three PLIs a second to each camera that is off | `TestCameraThatIsOffIsSeldomAskedForAKeyframeAndAtOnceWhenItIsOn` |
| `kf-request-filter` | Ignore a PLI just after a keyframe | `greedy`: late tutor frames 0.9 → 2.6% | `TestAViewersRequestIsPassedOnUnlessAKeyframeHasJustGoneToIt` |
| `kf-patience` | Wait longer behind a keyframe | `sdk-tiles`: keyframes a minute 30.6 → 42.2. Since screens have their own wait, only cameras with very large keyframes gain: late frames 0.43% → 0.49% | A direct test |
| `kf-peak-demand` | Pace thin video for its keyframes | `big-keyframes`: late frames 0.674% → 0.883% | `TestThinVideoIsPacedForItsKeyframe` |
| `gentle` | The gentle pace | `storm-far`: queue drops 0% → 4.94% | `untuned/storm-far` |
| `gentle-lead` | It starts before the outage | `storm-far`: peak load 0.967 → 1.33 | `untuned/storm-far` |
| `dark` | Only audio into a dead link | Video into a dead link; late frames are no worse | `TestOnlyAudioIsSentIntoALinkThatStaysDark` |
| `outage-per-loss` | A lossy link may be silent longer | `loss-far`: late frames 8.98% → 11.1% | `TestASilenceIsNoOutageOnALinkThatIsLossyOrHasYetToShowWhatItIs` |
| `outage-report-loss` | So may one that loses reports | `rfc8867-feedback`: late tutor frames 1.1 → 1.6%, **about the spread** | `TestASilenceIsNoOutageWhereReportsAreOftenLost` |
| `gentle-repair` | The gentle pace has room for repair | `big-keyframes`: late frames 0.674% → 1.12% | `untuned/big-keyframes` |
| `gentle-until-drained` | It lasts while a backlog does | `storm`: peak load 0.977 → 1.44 | `untuned/storm` |
| `brief-outage` | A brief outage is a link that has turned bad | `own-queue`: late tutor frames 0.68% → 0.75% | `TestThePaceIsGentleForLessTimeAfterABriefOutage` |
| `waiting-handicap` | Insurance ranks lower while video waits | `own-queue`: late tutor frames 0.68% → 0.72% | `TestInsuranceRanksLowerWhileNewVideoWaits` |
| `outage-not-loss` | An outage does not count as loss | `storm-far`: keyframes a minute 14.9 → 21.1 | `untuned/storm-far` |
| `held-until` | Held video leaves before its deadline | `storm-dark`: keyframes a minute 12 → 18 | `untuned/storm-dark` |
| `least-careful-pace` | A floor on the gentle pace | `thin-video`: late frames 0.11 → 0.22% | `untuned/thin-video` |
| `unreported-pace` | The pace without reports | `unreported-snug`: keyframes a minute 2.2 → 7.08 | `untuned/unreported-snug` |
| `jitter-slack` | Slack for jitter | `jitter`: kbit/s 1,498 → 517 | `untuned/jitter` |
| `detour` | A longer route is no queue | `detour`: late frames 0% → 65.8% | `untuned/detour` |
| `carries-usual` | Scale the usual rate by the stretch | `crowd-tight`: late frames 0.0885% → 0.635% | `TestAFewSmallFramesThatBarelyQueueDoNotPassForASlowLink` |
| `dip` | Newcomers dip together | `crowd-tight`: queue drops 0% → 15.9% | `TestCrowdOnATightLinkDoesNotTakeItselfForADownload` |
| `overload` | Cut on heavy scattered loss | `policer-small`: fairness 0.798 → 0.524 | `untuned/policer-small` |
| `policer` | Cut on loss in a rush | `policer-wide`: resent 2.82% → 6.07% | `untuned/policer-wide` |
| `rival` | A floor beside a download | `download`: late frames 21.2% → 96.7% | `untuned/download` |
| `rival-steady` | Sooner if its queue creeps | `download`: late frames 21.2% → 28.5% | `untuned/download` |
| `rival-loss` | Loss moves the floor | `download-shallow`: late audio 12.2% → 14.9% | `untuned/download-shallow` |
| `rival-unbearable` | A very long queue lowers it | `download-deep`: the download's kbit/s 2,431 → 1,751 | `untuned/download-deep` |
| `drain` | Pace below the estimate | `squeeze`: late audio 3.02% → 3.74% | `TestThePaceLeavesRoomToDrainAQueue` |
| `stuck` | Cut again if the queue stays | **None seen** in 30 seeds of two crowds | `TestAQueueThatStaysIsCutBelowTheDeliveredRateOnceALowerPaceWouldHaveShown` |
| `fair-rtt` | A least round trip for cuts | `rtts`: fairness 0.95 → 0.87 | `untuned/rtts` |
| `slowed-delivered` | Slowed media raises no estimate | `crowd-full`: fairness 0.953 → 0.851 | `TestTheBurstsOfSlowedMediaDoNotRaiseItsShareOfAQueue` |
| `idle-growth` | Stay near a known limit | `policer`: late frames 0.24 → 0.75%, in the first round only | `TestAnEstimateWithRoomForRepairStaysNearALimitThatItMet` |
| `starved-growth` | Regrow fast when starved | `policer`: late tutor frames 0.494% → 3.24% | `TestAStarvedLinkRegrowsFastUnlessItsPublishersHaveYetToSlowDown` |
| `obeyed` | Once publishers have obeyed | `crowd-full`: fairness 0.953 → 0.762 | `TestAStarvedLinkRegrowsFastUnlessItsPublishersHaveYetToSlowDown` |
| `backlogged` | Or at once with a backlog | `rtts`: late tutor frames 0.06 → 0.39%, in the first round only | `TestAStarvedLinkRegrowsFastUnlessItsPublishersHaveYetToSlowDown` |
| `resume-probe` | Probe while paused | `rtts`: late frames 0.0593% → 52.2% | `untuned/rtts` |
| `probe-short` | Cut a fast probe short | `crowd-full`: fairness 0.953 → 0.779 | `TestAProbeThatFailsLeavesOnlyAShortQueue` |
| `short-deficit` | Slow publishers | `dip`: late tutor frames 2.42% → 38.8% | `untuned/dip` |
| `recurring` | Also when queues recur | `rtts`: fairness 0.95 → 0.725 | `TestOnlyAQueueThatRecursSlowsPublishersWhoseMediaJustFits` |
| `pause-deficit` | Pause only for a lasting deficit | `policer`: late tutor frames 0.494% → 2.79% | `TestAPassingSqueezePausesNothingButALastingOneDoes` |
| `min-pause` | A least pause | `crowd-fixed`: keyframes a minute 17.3 → 22.9 | `TestAVideoResumesNeitherAtOnceNorIntoItsOwnQueue` |
| `resume-uncongested` | No resume into a queue | `crowd-full`: fairness 0.953 → 0.848 | `TestAVideoResumesNeitherAtOnceNorIntoItsOwnQueue` |
| `recent-demand` | A slowed stream's new rate | `sdk-tiles`: late tutor frames 11.4% → 16% | `TestAPublisherThatWasSlowedCountsAtItsNewRateWithinHalfASecond` |
| `tutor-lead` | The tutor's video leaves first | `sdk-tiles`: late tutor frames 11.4% → 17.6%. Since the ladder, on 3 Mbit/s at 15% loss: 2.6% → 3.8% | A direct test |
| `rival-creep` | A full queue does not creep | `crowd-full`: late audio 0.0687% → 25.3% | `TestAQueueThatCreepsUpIsARivalsSoonerThanOneThatHasFilled` |
| `rival-clear` | A queue that clears briefly still lasts | `download-shallow`: late frames 30% → 46.8% | `untuned/download-shallow` |
| `growth-ramp` | Late multiplicative growth | `download-deep`: kbit/s 562 → 428 | `untuned/download-deep` |
| `even-growth` | Additive growth | `rtts`: fairness 0.95 → 0.673 | `untuned/rtts` |
| `fresh-keyframe` | Start at a keyframe just past | `open-iid`: keyframes a minute 132 → 137 | `untuned/open-iid` |
| `reports-stopped` | Go on without reports | Video never returns | `TestVideoReturnsToASubscriberWhoStopsReporting` |
| `gather` | Send a frame together | CPU; see [gathering.md](gathering.md) | `TestFrameLeavesTogetherOnlyWhereTheLinkCanTakeIt` |
| `gather-untroubled` | Only on a good link | **None seen** | `TestFrameLeavesTogetherOnlyWhereTheLinkCanTakeIt` |
| `socket-stamps` | Send times at the socket | See [estimator.md](estimator.md) | `TestOwnQueueCutsTheRateOnlyWithoutSocketStamps` |
| `proportional-cut` | A short queue cuts in proportion | `two-limits`: late frames 2.1 → 2.5% | `TestAShortQueueCutsOnlyInProportionAndALongOneToTheDeliveredRate` |
| `first-guess-unproven` | But not from a first guess | `address-changes`: late frames 9.3 → 9.8% | `TestAFirstGuessThatThinMediaNeverTestedDoesNotSoftenACut` |

The later rules for thin uplinks, screens and reordering have their figures in [uplink.md](uplink.md), [slides.md](slides.md) and [reordering.md](reordering.md).
[broken-chains.md](broken-chains.md#what-still-earns-its-place) takes the rules of repair out once more, with the SDK's stand-in.
