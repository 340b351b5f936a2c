# Each heuristic of the core: the change of text that takes it out, and a test that then fails.
# mechanisms_test.go checks this list.
- name: outage-hold
  file: downlink.go
  text: "d.path.Outage() && now <"
  with: "false && d.path.Outage() && now <"
  package: scenarios
  test: TestUntunedLinks/^storm$
- name: insurance
  file: repair/insurance.go
  text: "if !t.reported() ||"
  with: "if true || !t.reported() ||"
  package: scenarios
  test: TestUntunedLinks/^loss-far$
- name: audio-insurance
  file: repair/insurance.go
  text: "(video || l.odds.copyLoss <= t.accepted())"
  with: "true"
  package: scenarios
  test: TestUntunedLinks/^loss-both$
- name: scarcity
  file: repair/insurance.go
  text: "scarcity  = 150"
  with: "scarcity = 1"
  package: scenarios
  test: TestUntunedLinks/^loss-budget$
- name: cheap-insurance
  file: repair/insurance.go
  text: "cheapInsurance = 0.25"
  with: "cheapInsurance = 1"
  package: scenarios
  test: TestUntunedLinks/^loss-snug$
- name: reserve
  file: repair/insurance.go
  text: "blindReserve = 150"
  with: "blindReserve = 0"
  package: internal/media/repair
  test: TestOnlyAFirstKeyframeMaySpendTheReserve
- name: burstiness
  file: repair/insurance.go
  text: "burstiness = 1.27"
  with: "burstiness = 1"
  package: internal/media/repair
  test: TestACopyIsRiskierThanTheAveragePacketAndMoreSoOnceItIsOverdue
- name: unnacked
  file: repair/insurance.go
  text: "unnacked = 0.008"
  with: "unnacked = 1"
  package: scenarios
  test: TestUntunedLinks/^loss-snug$
- name: silent-repeat
  file: repair/insurance.go
  text: "risk *= silentRepeat"
  with: "risk *= o.copyLoss"
  package: scenarios
  test: TestUntunedLinks/^storm-far$
- name: silent-sooner
  file: repair/insurance.go
  text: "record.flying.count() > 1 &&"
  with: "false &&"
  package: scenarios
  test: TestUntunedLinks/^storm-far$
- name: silent-gain
  file: repair/insurance.go
  text: "min(loss*silentGain, mostSilent)"
  with: "loss*burstiness"
  package: internal/media/repair
  test: TestACopyIsRiskierThanTheAveragePacketAndMoreSoOnceItIsOverdue
- name: trust
  file: repair/insurance.go
  text: "trust := l.path.Trust()"
  with: "trust := 1.0"
  package: scenarios
  test: TestUntunedLinks/^up-small$
- name: suspect-lossless
  file: repair/insurance.go
  text: " * min(1, l.path.Down.Share()/meter.Lossy)"
  with: ""
  package: internal/media/repair
  test: TestASuspicionBringsACopyOnlyOnALinkThatLosesPackets
- name: suspect-tail
  file: feedback/suspicion.go
  text: "n := p.unreported; p.sends.Has(n) &&"
  with: "n := p.unreported; false &&"
  package: internal/media/feedback
  test: TestAReportCastsSuspicionOnWhatItShouldHaveCovered
- name: suspect-neighbours
  file: repair/nack.go
  text: "record.flying&FirstCopy != 0 &&"
  with: "false && record.flying&FirstCopy != 0 &&"
  package: internal/media/repair
  test: TestANACKCastsSuspicionOnTheResendsThatLeftWithItsPacket
- name: last-spacing
  file: repair/insurance.go
  text: "lastSpacing  = 17"
  with: "lastSpacing = 52"
  package: internal/media/repair
  test: TestOnlyTheLastCopyFollowsWithinABurstOfTheOneBefore
- name: no-insurance-congested
  file: repair/insurance.go
  text: " || l.Short && l.Congested && !bridges"
  with: " || false && bridges"
  package: scenarios
  test: TestUntunedLinks/^download-shallow$
- name: try-bounds
  file: repair/insurance.go
  text: "min(max(l.path.RTT(), shortestTry), longestTry)"
  with: "l.path.Patience()"
  package: scenarios
  test: TestUntunedLinks/^loss-far$
- name: overtaken-insured
  file: repair/delivery.go
  text: " && !d.overtaken"
  with: ""
  package: scenarios
  test: TestUntunedLinks/^loss-far$
- name: audio-lead
  file: repair/due.go
  text: "audioLead = 130"
  with: "audioLead = 0"
  package: scenarios
  test: TestUntunedLinks/^loss-heavy$
- name: blind-handicap
  file: repair/due.go
  text: "blindHandicap = 130"
  with: "blindHandicap = 0"
  package: scenarios
  test: TestUntunedLinks/^loss-snug$
- name: risk-handicap
  file: repair/due.go
  text: "riskHandicap  = 50"
  with: "riskHandicap = 0"
  package: scenarios
  test: TestUntunedLinks/^loss-snug$
- name: last-call-lead
  file: repair/due.go
  text: "lastCallLead = 80"
  with: "lastCallLead = 0"
  package: internal/media/repair
  test: TestAPacketsLastChanceRanksAheadOfItsEarlierOnes
- name: early-keyframe
  file: keyframe/policy.go
  text: "earlyRisk    = 0.15"
  with: "earlyRisk = 1"
  package: internal/media/keyframe
  test: TestALargerClassNeedsAHigherRiskButNeverMoreThanCertainty
- name: early-keyframe-silence
  file: repair/giveup.go
  text: "l.path.Overdue() > hedgeSilence"
  with: "false && l.path.Overdue() > hedgeSilence"
  package: internal/media/repair
  test: TestALongSilenceThatIsNoOutageRaisesTheDoubtInAPicture
- name: early-keyframe-viewers
  file: keyframe/policy.go
  text: "earlyViewers = 3"
  with: "earlyViewers = 1e9"
  package: internal/media/keyframe
  test: TestALargerClassNeedsAHigherRiskButNeverMoreThanCertainty
- name: late-audio-dropped
  file: repair/giveup.go
  text: "!video && l.Congested"
  with: "false && !video && l.Congested"
  package: scenarios
  test: TestUntunedLinks/^download-shallow$
- name: whole-gap
  file: repair/giveup.go
  text: "case !video:"
  with: "case true:"
  package: internal/media
  test: TestUnaffordableGapCostsNoTokenAndBringsAKeyframe
- name: distrust
  file: repair/nack.go
  text: "t.distrusted = t.falseNACKs > maxFalseNACKs"
  with: ""
  package: scenarios
  test: TestUntunedLinks/^greedy$
- name: opening-nack
  file: repair/nack.go
  text: "t.opens(seq) && record"
  with: "false && t.opens(seq) && record"
  package: internal/media/repair
  test: TestADistrustedNACKIsBelievedOnlyForAFirstKeyframeWhoseReportWasLost
- name: opening-tokens
  file: repair/opening.go
  text: "smallRatio = 0.4"
  with: "smallRatio = 0"
  package: internal/lab/edgecases
  test: TestOnASmallBudgetAPictureThatHasYetToAppearIsRepairedFirst
- name: opening-repeat
  file: keyframe/policy.go
  text: "return loss >"
  with: "return false && loss >"
  package: internal/lab/edgecases
  test: TestFarLossyNewcomerIsSentKeyframesWithoutWaitingForEachToFail
- name: opening-request
  file: repair/opening.go
  text: "t.opening && now >"
  with: "false && t.opening && now >"
  package: internal/lab/edgecases
  test: TestARequestIsPassedOnOnceAFirstKeyframeIsPastRepair
- name: opening-reserve
  file: repair/opening.go
  text: "\t\treturn 0\n"
  with: "\t\treturn reserve\n"
  package: internal/media/repair
  test: TestOnlyAFirstKeyframeMaySpendTheReserve
- name: first-report-lost
  file: feedback.go
  text: "sub.index.lastConfirmed <= max(0, sub.stream.resumesAt-1) &&"
  with: "false && sub.index.lastConfirmed <= max(0, sub.stream.resumesAt-1) &&"
  package: scenarios
  test: TestUntunedLinks/^open-near$
- name: loss-prior
  file: meter/loss.go
  text: "enoughPackets = 200"
  with: "enoughPackets = 0"
  package: internal/media/feedback
  test: TestASilenceIsNoOutageOnALinkThatIsLossyOrHasYetToShowWhatItIs
- name: useful-age
  file: repair/link.go
  text: "usefulAge = 400"
  with: "usefulAge = 4000"
  package: scenarios
  test: TestUntunedLinks/^loss-age$
- name: up-fast-repeat
  file: repair/gaps.go
  text: "p.Loss > meter.Lossy"
  with: "false && p.Loss > meter.Lossy"
  package: scenarios
  test: TestUntunedLinks/^loss-far$
- name: up-repeat-per-missing
  file: repair/gaps.go
  text: "repeatPerMissing = 1"
  with: "repeatPerMissing = 0"
  package: internal/media/repair
  test: TestALargeGapIsAskedForLessOftenThanItsResendsCanLeave
- name: up-ask-once
  file: repair/gaps.go
  text: "p.Queue > congestedQueue"
  with: "false"
  package: internal/media/repair
  test: TestAPublisherBehindALongQueueIsSeldomAskedAgain
- name: up-behind-burst
  file: repair/gaps.go
  text: "crowdedPackets = 16"
  with: "crowdedPackets = 1600"
  package: internal/media/repair
  test: TestAPublisherIsNotAskedAgainWhileABurst
- name: up-knows-rtt
  file: repair/gaps.go
  text: "!p.KnowsRTT"
  with: "false && !p.KnowsRTT"
  package: internal/lab/edgecases
  test: TestPublisherThatKnowsNoRoundTripYetIsNotMadeToResendWithoutEnd
- name: up-tail
  file: repair/gaps.go
  text: "return loss >= quietLoss"
  with: "return false"
  package: internal/lab/edgecases
  test: TestABurstOnALossyUplinkIsAskedForBeforeItEnds
- name: up-write-off
  file: stream.go
  text: "skipped > outageGap"
  with: "false && skipped > outageGap"
  package: scenarios
  test: TestUntunedLinks/^storm-dark$
- name: up-queue
  file: bwe/uplink.go
  text: "uplinkQueue = 60"
  with: "uplinkQueue = 60000"
  package: scenarios
  test: TestUntunedLinks/^up-small$
- name: up-standing
  file: bwe/uplink.go
  text: "standingSpan = 100"
  with: "standingSpan = 100000"
  package: internal/media/bwe
  test: TestAThinLinksOwnTimeOnTheWireHidesNoStandingQueue
- name: up-inherited
  file: inherit.go
  text: "p.config.UplinkBps > 0"
  with: "false"
  package: internal/media
  test: TestAPublisherHearsOfAnInheritedLimitInItsFirstTick
- name: remb-hurry
  file: reports.go
  text: "limitStep = 0.97"
  with: "limitStep = 0"
  package: scenarios
  test: TestUntunedLinks/^rtts$
- name: kf-publisher-limit
  file: keyframe/policy.go
  text: "keyframesPerSecond = 1"
  with: "keyframesPerSecond = 100"
  package: internal/media/keyframe
  test: TestOneViewerGetsHalfOfTheAllowanceAndLeavesOthersTheirKeyframe
- name: kf-viewer-quota
  file: keyframe/policy.go
  text: "if need.Viewer != 0"
  with: "if false && need.Viewer != 0"
  package: internal/media/keyframe
  test: TestOneViewerGetsHalfOfTheAllowanceAndLeavesOthersTheirKeyframe
- name: kf-words
  file: keyframe/policy.go
  text: "3, 1.0 / 6"
  with: "3, 100"
  package: scenarios
  test: TestEveryScenarioThatNeedsNoClusterMeetsItsBounds/^keyframe-spam$
- name: kf-echoes
  file: keyframe/policy.go
  text: "0.06, 3"
  with: "0.06, 0"
  package: internal/media/keyframe
  test: TestARequestIsRepeatedOnlyOnALossyLink
- name: kf-idle
  file: keyframe/policy.go
  text: "longestIdleGap = 5"
  with: "longestIdleGap = 0"
  package: internal/media
  test: TestCameraThatIsOffIsSeldomAskedForAKeyframeAndAtOnceWhenItIsOn
- name: kf-request-filter
  file: picture.go
  text: "|| justSent &&"
  with: "|| false && justSent &&"
  package: internal/media
  test: TestAViewersRequestIsPassedOnUnlessAKeyframeHasJustGoneToIt
- name: kf-patience
  file: subscription.go
  text: "return min(maxQueued+"
  with: "return min(maxQueued, maxQueued+"
  package: internal/media
  test: TestAKeyframeThatOutlastsTheUsualWait
- name: kf-peak-demand
  file: upkeep.go
  text: "unit.RateOf(s.recentKeyframe(now), keyframeTime)"
  with: "unit.Rate(0)"
  package: internal/media
  test: TestThinVideoIsPacedForItsKeyframe
- name: gentle
  file: orders.go
  text: "d.path.Gentle():"
  with: "false && d.path.Gentle():"
  package: scenarios
  test: TestUntunedLinks/^storm-far$
- name: gentle-lead
  file: feedback/silence.go
  text: "gentleLead   = 80"
  with: "gentleLead   = 0"
  package: scenarios
  test: TestUntunedLinks/^storm-far$
- name: dark
  file: feedback/silence.go
  text: "darkAfter = 600"
  with: "darkAfter = 60000"
  package: internal/lab/edgecases
  test: TestOnlyAudioIsSentIntoALinkThatStaysDark
- name: outage-per-loss
  file: feedback/silence.go
  text: "float64(outagePerLoss)*s.chance"
  with: "float64(outagePerLoss)*0.02"
  package: internal/media/feedback
  test: TestASilenceIsNoOutageOnALinkThatIsLossyOrHasYetToShowWhatItIs
- name: outage-report-loss
  file: feedback/silence.go
  text: "p.Feedback.Share()/reportLossMargin"
  with: "0"
  package: internal/media/feedback
  test: TestASilenceIsNoOutageWhereReportsAreOftenLost
- name: gentle-repair
  file: feedback/silence.go
  text: "copiesPerLoss = 1.25, 15"
  with: "copiesPerLoss = 0, 0"
  package: scenarios
  test: TestUntunedLinks/^big-keyframes$
- name: gentle-until-drained
  file: feedback/silence.go
  text: "since > minGentle && drained"
  with: "since > minGentle"
  package: scenarios
  test: TestUntunedLinks/^storm$
- name: brief-outage
  file: feedback/silence.go
  text: "briefOutage = 170"
  with: "briefOutage = 0"
  package: internal/media/feedback
  test: TestThePaceIsGentleForLessTimeAfterABriefOutage
- name: waiting-handicap
  file: repair/due.go
  text: " + t.link.Waited/2"
  with: ""
  package: internal/media/repair
  test: TestInsuranceRanksLowerWhileNewVideoWaits
- name: outage-not-loss
  file: feedback/report.go
  text: "(!p.silence.outage || p.silence.brief())"
  with: "true"
  package: scenarios
  test: TestUntunedLinks/^storm-far$
- name: held-until
  file: downlink.go
  text: "heldUntil = 75"
  with: "heldUntil = -1000"
  package: scenarios
  test: TestUntunedLinks/^storm-dark$
- name: least-careful-pace
  file: orders.go
  text: "leastCarefulPace = 350"
  with: "leastCarefulPace = 0"
  package: scenarios
  test: TestUntunedLinks/^thin-video$
- name: unreported-pace
  file: orders.go
  text: "!d.path.Reports():"
  with: "false && !d.path.Reports():"
  package: scenarios
  test: TestUntunedLinks/^unreported-snug$
- name: jitter-slack
  file: bwe/delay.go
  text: "jitterGain   = 4"
  with: "jitterGain = 0"
  package: scenarios
  test: TestUntunedLinks/^jitter$
- name: detour
  file: bwe/delay.go
  text: "m.jumpAt == 0 && m.lastWaited"
  with: "false && m.jumpAt == 0 && m.lastWaited"
  package: scenarios
  test: TestUntunedLinks/^detour$
- name: carries-usual
  file: bwe/delay.go
  text: "usual.Times(min(1,"
  with: "usual.Times(min(0,"
  package: internal/media/bwe
  test: TestAFewSmallFramesThatBarelyQueueDoNotPassForASlowLink
- name: overload
  file: bwe/overload.go
  text: "case e.estimate > o.cap:"
  with: "case false:"
  package: internal/lab/edgecases
  test: TestACrowdWithNoCommonNetworkBacksOff
- name: rival-covers
  file: moving.go
  text: " || c.down.repair.Contested"
  with: ""
  package: internal/lab/edgecases
  test: TestADownloadThatFillsADeepBufferHardlyStopsThePicture
- name: whole-frames
  file: bwe/fast.go
  text: "return framePace"
  with: "return 0"
  package: internal/lab/edgecases
  test: TestFramesLeaveWholeOnlyOnLinksThatAreKnownToBeFast
- name: whole-frames-policed
  file: bwe/fast.go
  text: "e.rushLostAt != 0 &&"
  with: "false &&"
  package: internal/lab/edgecases
  test: TestFramesLeaveWholeOnlyOnLinksThatAreKnownToBeFast
- name: policer
  file: bwe/drops.go
  text: "stressedExcess = 0.04"
  with: "stressedExcess = 4"
  package: scenarios
  test: TestUntunedLinks/^policer-wide$
- name: rival
  file: bwe/rival.go
  text: "r.floor == 0 && r.lasted"
  with: "false && r.floor == 0 && r.lasted"
  package: internal/media/bwe
  test: TestAPausedVideoGetsItsShare
- name: rival-loss
  file: bwe/rival.go
  text: "1+rivalLoss*change"
  with: "1+0*change"
  package: internal/media/bwe
  test: TestLossBehindARivalsQueue
- name: rival-unbearable
  file: bwe/rival.go
  text: "unbearableQueue = 400"
  with: "unbearableQueue = 40000"
  package: scenarios
  test: TestUntunedLinks/^download-deep$
- name: drain
  file: bwe/controller.go
  text: "maxDrain  = 0.2"
  with: "maxDrain = 0"
  package: internal/media/bwe
  test: TestThePaceLeavesRoomToDrainAQueue
- name: stuck
  file: bwe/controller.go
  text: "stuckBackoff = 0.75"
  with: "stuckBackoff = 1"
  package: internal/media/bwe
  test: TestAQueueThatStaysIsCutBelowTheDeliveredRateOnceALowerPaceWouldHaveShown
- name: fair-rtt
  file: bwe/controller.go
  text: "fairRTT = 250"
  with: "fairRTT = 0"
  package: scenarios
  test: TestUntunedLinks/^rtts$
- name: slowed-delivered
  file: bwe/estimator.go
  text: "if !e.wanting {\n\t\treturn"
  with: "if true {\n\t\treturn"
  package: internal/media/bwe
  test: TestTheBurstsOfSlowedMediaDoNotRaiseItsShareOfAQueue
- name: idle-growth
  file: bwe/growth.go
  text: "e.LimitedLately(now) && e.estimate >"
  with: "false && e.LimitedLately(now) && e.estimate >"
  package: internal/media/bwe
  test: TestAnEstimateWithRoomForRepairStaysNearALimitThatItMet
- name: starved-growth
  file: bwe/growth.go
  text: "e.estimate < demand*starvedGain"
  with: "false && e.estimate < demand*starvedGain"
  package: internal/media/bwe
  test: TestAStarvedLinkRegrowsFastUnlessItsPublishersHaveYetToSlowDown
- name: obeyed
  file: bwe/growth.go
  text: "obeyedAfter = time.Second"
  with: "obeyedAfter = 0"
  package: internal/media/bwe
  test: TestAStarvedLinkRegrowsFastUnlessItsPublishersHaveYetToSlowDown
- name: backlogged
  file: bwe/growth.go
  text: " || e.backlogged"
  with: ""
  package: internal/media/bwe
  test: TestAStarvedLinkRegrowsFastUnlessItsPublishersHaveYetToSlowDown
- name: resume-probe
  file: upkeep.go
  text: "needed > 0 && d.path"
  with: "false && needed > 0 && d.path"
  package: scenarios
  test: TestUntunedLinks/^rtts$
- name: probe-short
  file: bwe/probe.go
  text: "probeQueue  = 60"
  with: "probeQueue = 6000"
  package: internal/media/bwe
  test: TestAProbeThatFailsLeavesOnlyAShortQueue
- name: short-deficit
  file: allocate/allocate.go
  text: " || a.deficit > shortDeficit"
  with: ""
  package: scenarios
  test: TestUntunedLinks/^dip$
- name: recurring
  file: allocate/allocate.go
  text: "l.Congested && a.recurring"
  with: "false && l.Congested && a.recurring"
  package: internal/media/allocate
  test: TestOnlyAQueueThatRecursSlowsPublishersWhoseMediaJustFits
- name: pause-deficit
  file: allocate/allocate.go
  text: "pauseDeficit = 150"
  with: "pauseDeficit = 0"
  package: internal/media/allocate
  test: TestAPassingSqueezePausesNothingButALastingOneDoes
- name: min-pause
  file: allocate/claim.go
  text: "minPause = 300"
  with: "minPause = 0"
  package: internal/media/allocate
  test: TestAVideoResumesNeitherAtOnceNorIntoItsOwnQueue
- name: resume-uncongested
  file: allocate/allocate.go
  text: " && (!l.Congested || l.Rival)"
  with: ""
  package: internal/media/allocate
  test: TestAVideoResumesNeitherAtOnceNorIntoItsOwnQueue
- name: recent-demand
  file: allocate/source.go
  text: "s.video && slowed"
  with: "false && s.video && slowed"
  package: internal/media/allocate
  test: TestAPublisherThatWasSlowedCountsAtItsNewRateWithinHalfASecond
- name: tutor-lead
  file: downlink.go
  text: "tutorLead = 100"
  with: "tutorLead = 0"
  package: internal/lab/edgecases
  test: TestOnALinkThatIsTooSmallTheTutor
- name: rival-clear
  file: bwe/rival.go
  text: "max(0, r.lasted-clearWeight*elapsed)"
  with: "0"
  package: internal/media/bwe
  test: TestAQueueThatSeemsToClear
- name: growth-ramp
  file: bwe/controller.go
  text: "ripe*ripe*ripe*ripe"
  with: "0*ripe"
  package: scenarios
  test: TestUntunedLinks/^download-deep$
- name: even-growth
  file: bwe/controller.go
  text: "evenGrowth = 100"
  with: "evenGrowth = 0"
  package: scenarios
  test: TestUntunedLinks/^rtts$
- name: fresh-keyframe
  file: subscription.go
  text: "freshKeyframe = 300"
  with: "freshKeyframe = 6"
  package: scenarios
  test: TestUntunedLinks/^open-iid$
- name: reports-stopped
  file: feedback/silence.go
  text: "now-mutedAfter > s.heardAt"
  with: "false"
  package: internal/lab/edgecases
  test: TestVideoReturnsToASubscriberWhoStopsReporting
- name: gather
  file: gather.go
  text: "maxGather = 15"
  with: "maxGather = 0"
  package: internal/lab/edgecases
  test: TestFrameLeavesTogetherOnlyWhereTheLinkCanTakeIt
- name: gather-untroubled
  file: gather.go
  text: "if d.orders.gathers {"
  with: "if true {"
  package: internal/lab/edgecases
  test: TestFrameLeavesTogetherOnlyWhereTheLinkCanTakeIt
- name: gather-audio-between
  file: downlink.go
  text: "d.endRun(now, sub)"
  with: ""
  package: internal/lab/edgecases
  test: TestRunsLeaveWholeAndAudioEndsThem
- name: release
  file: room.go
  text: "r.release(now)"
  with: ""
  package: internal/lab/edgecases
  test: TestConfirmedPacketsAreFreedBeforeTheAgeLimit
- name: release-owed
  file: release.go
  text: "sub.repair.AddOwed(needed)"
  with: ""
  package: internal/lab/edgecases
  test: TestPacketIsKeptForTheOneViewerWhoHasNotConfirmedIt
- name: release-single
  file: repair/track.go
  text: "needed.Add(p)"
  with: ""
  package: internal/lab/edgecases
  test: TestPacketWhoseReportWasLostIsKeptAndHoldsNoOthers
- name: release-keyframe
  file: release.go
  text: "{s.keyframes.Newest(), "
  with: "{"
  package: internal/lab/edgecases
  test: TestNewViewStartsOnAFreshKeyframeThatOthersHaveConfirmed
- name: release-gap
  file: release.go
  text: "s.gaps.Missing() > 0"
  with: "false"
  package: internal/lab/edgecases
  test: TestKeyframeWhoseStartComesLateIsWholeForANewView
- name: socket-stamps
  file: transmit.go
  text: "s.At, s.Size = now,"
  with: "s.At, s.Size = now-d.repair.Waited,"
  package: internal/lab/edgecases
  test: TestOwnQueueCutsTheRateOnlyWithoutSocketStamps
- name: proportional-cut
  file: bwe/estimator.go
  text: "convincingQueue = 150"
  with: "convincingQueue = 1"
  package: internal/media/bwe
  test: TestAShortQueueCutsOnlyInProportionAndALongOneToTheDeliveredRate
- name: first-guess-unproven
  file: bwe/estimator.go
  text: "e.limitedAt == 0 {"
  with: "false {"
  package: internal/media/bwe
  test: TestAFirstGuessThatThinMediaNeverTestedDoesNotSoftenACut
- name: cover-no-hedge
  file: picture.go
  text: "if !sub.Patient() {"
  with: "if true {"
  package: internal/lab/edgecases
  test: TestACoverSavesFreezesAndKeyframes
- name: cover-late-nack
  file: repair/nack.go
  text: " && t.flow.Patient()"
  with: " && false"
  package: internal/media/repair
  test: TestAPatientViewersLateNACK
- name: cover-ask-longer
  file: cover.go
  text: "coveredAskFor = 700"
  with: "coveredAskFor = 0"
  package: internal/media
  test: TestACoveredViewerWaitsForALatePacketAndGetsItOnce
- name: small-lead
  file: repair/due.go
  text: "smallLead = 300"
  with: "smallLead = 0"
  package: internal/media
  test: TestASmallEncodingLeavesAQueue
- name: small-overdue
  file: requests.go
  text: "if s.small {"
  with: "if false {"
  package: internal/media
  test: TestALossyPublisherIsAskedForASmall
- name: handover
  file: claim.go
  text: "main != nil && c.adaptive &&"
  with: "false && main != nil &&"
  package: internal/media
  test: TestTheOldEncodingFlowsUntil
- name: leaving-no-keyframe
  file: subscription.go
  text: "sub.role == leaving && sub.stream.small"
  with: "sub.role == leaving"
  package: internal/media
  test: TestALargeEncodingThatIsBeingLeft
- name: refresh
  file: step.go
  text: "sub.decoded != 0 && behind"
  with: "false && behind"
  package: internal/media
  test: TestAnIdleVideoGetsAWholeKeyframe
- name: needs-newcomer
  file: needs.go
  text: "!s.small && u.peer.newcomer(now) || "
  with: ""
  package: internal/media
  test: TestAPublisherIsToldWhich
- name: needs-cancel
  file: needs.go
  text: "s.requests.Cancel()"
  with: "_ = s"
  package: internal/media
  test: TestAnEncodingThatNobodyNeeds
- name: starved
  file: allocate/claim.go
  text: "starvedBreaks = 3"
  with: "starvedBreaks = 3000"
  package: internal/lab/edgecases
  test: TestAViewerWhoseTokens
- name: stay-doubles
  file: allocate/claim.go
  text: "min(2*c.stay,"
  with: "min(c.stay,"
  package: internal/media/allocate
  test: TestARungThatKeepsFailing
- name: probe-rest
  file: allocate/allocate.go
  text: "!moves || now >= a.probedAt+a.rest"
  with: "true"
  package: internal/media/allocate
  test: TestALinkThatStaysSmall
- name: raise-proven
  file: allocate/allocate.go
  text: " && (trusted || l.Proven || l.Rival)"
  with: ""
  package: internal/media/allocate
  test: TestOnlyAProbeRaises
- name: small-passes
  file: allocate/allocate.go
  text: "passes := large && largeWaits"
  with: "passes := largeWaits"
  package: internal/media/allocate
  test: TestSmallTilesThatFit
- name: probe-covered
  file: feedback/path.go
  text: "return p.unreported < p.probeEnd"
  with: "return p.sends.Has(p.unreported) && p.sends.At(p.unreported).Is(Probe)"
  package: internal/lab/edgecases
  test: TestADipMakesAPictureSmall
- name: rested-limit
  file: allocate/source.go
  text: "case s.rested:"
  with: "case false:"
  package: internal/media/allocate
  test: TestAnEncodingThatRests
- name: screen-mean
  file: allocate/source.go
  text: "s.screen && s.sending"
  with: "false"
  package: internal/media/allocate
  test: TestAPageOfSlides
- name: give-way
  file: allocate/share.go
  text: "decentVideo = 600"
  with: "decentVideo = 60000"
  package: internal/lab/edgecases
  test: TestAWeakViewerGoesOnMoving
- name: least-large
  file: allocate/share.go
  text: "leastLarge = 350"
  with: "leastLarge = 0"
  package: internal/media/allocate
  test: TestAPublisherSlowsForAWeakViewer
- name: patient-budget
  file: repair/giveup.go
  text: "left := l.budget.Deadline(t.born(seq)) - now"
  with: "left := l.PlayDeadline(t.born(seq)) - now"
  package: scenarios
  test: TestEveryScenarioThatNeedsNoCluster/^patient-budget$
- name: up-trains
  file: bwe/train.go
  text: "leastTrain  = 8_000"
  with: "leastTrain = 8e9"
  package: scenarios
  test: TestUntunedLinks/^up-thin$
- name: up-proving-queue
  file: bwe/uplink.go
  text: "provingQueue = 25"
  with: "provingQueue = 25000"
  package: scenarios
  test: TestUntunedLinks/^up-thin$
- name: up-return
  file: bwe/uplink.go
  text: "returnTime = 500"
  with: "returnTime = 20000"
  package: scenarios
  test: TestUntunedLinks/^up-thin$
- name: up-creep
  file: bwe/uplink.go
  text: "creep = 0.02"
  with: "creep = 0"
  package: scenarios
  test: TestUntunedLinks/^up-thin$
- name: up-beside
  file: bwe/uplink.go
  text: "meter.WorstChance))-beside"
  with: "meter.WorstChance))-0*beside"
  package: scenarios
  test: TestUntunedLinks/^up-thin$
- name: up-loss-room
  file: bwe/uplink.go
  text: "min(loss, meter.WorstChance)"
  with: "min(loss, 0)"
  package: scenarios
  test: TestUntunedLinks/^up-thin$
- name: up-costly
  file: costly.go
  text: "thinUplink = 1200"
  with: "thinUplink = 0"
  package: scenarios
  test: TestUntunedLinks/^up-thin$
- name: up-window
  file: repair/gaps.go
  text: "if !p.Video {"
  with: "if true {"
  package: internal/media/repair
  test: TestAThinUplinkIsAskedForAFewPacketsAtATimeFromTheOldest
- name: costly-ask-for
  file: costly.go
  text: "costlyAskFor = 2500"
  with: "costlyAskFor = 400"
  package: scenarios
  test: TestUntunedLinks/^slides-up$
- name: costly-drop-spoiled
  file: requests.go
  text: "s.brokenAt > brokenAt &&"
  with: "false && s.brokenAt > brokenAt &&"
  package: internal/media
  test: TestTheRestOfAScreensBrokenChainIsNotAskedFor
- name: costly-keyframe-under-way
  file: requests.go
  text: "if s.keyframeUnderWay(now)"
  with: "if false"
  package: internal/media
  test: TestAScreenIsNotAskedAgainWhileItsKeyframeMayBeOnItsWay
- name: screen-limit
  file: screen.go
  text: "screenLimit = 1650"
  with: "screenLimit = 16500"
  package: scenarios
  test: TestUntunedLinks/^slides-up$
- name: costly-patient
  file: cover.go
  text: "sub.stream.costly() || "
  with: ""
  package: scenarios
  test: TestUntunedLinks/^slides-down$
- name: costly-frame-under-way
  file: picture.go
  text: "sub.frameUnderWay(now) || "
  with: ""
  package: scenarios
  test: TestUntunedLinks/^slides-down$
- name: screen-queued
  file: subscription.go
  text: "if sub.stream.isScreen() {"
  with: "if false {"
  package: scenarios
  test: TestUntunedLinks/^slides-down$
- name: screen-backlog
  file: screen.go
  text: "screenBacklog = screenQueued - time.Second"
  with: "screenBacklog = 0"
  package: scenarios
  test: TestUntunedLinks/^slides-down$
- name: screen-ahead
  file: screen.go
  text: "screenAhead = 150"
  with: "screenAhead = 150000"
  package: scenarios
  test: TestUntunedLinks/^slides-down$
- name: screen-proven
  file: bwe/growth.go
  text: "provenGrowth = 0.01"
  with: "provenGrowth = 1000"
  package: internal/media/bwe
  test: TestOnlyALimitThatWasMetIsProven
- name: screen-page-limit
  file: pages.go
  text: "150_000, 0.002"
  with: "150_000, 2"
  package: scenarios
  test: TestUntunedLinks/^slides-down$
- name: reordering
  file: feedback/report.go
  text: "s.Is(missed) {"
  with: "false {"
  package: scenarios
  test: TestUntunedLinks/^reorder$
- name: up-tail-muted
  file: requests.go
  text: "!s.midFrame && !s.up.speaking()"
  with: "false"
  package: scenarios
  test: TestEveryScenarioThatNeedsNoClusterMeetsItsBounds/^muted-publisher$
- name: hold-while-publishing
  file: transmit.go
  text: "sendingSince = sub.stream.up.advancedAt"
  with: "sendingSince = p.Born()"
  package: internal/media
  test: TestAQueuedPageOutlastsLongestHoldOnlyWhileItsPublisherSends
- name: request-jitter
  file: keyframe/policy.go
  text: "requestJitter = 20"
  with: "requestJitter = 0"
  package: internal/media/keyframe
  test: TestTheNextRequestIsNotIgnoredForMeetingLessJitterThanTheLast
- name: stuck-decoder
  file: picture.go
  text: "if sub.stuck(now)"
  with: "if false"
  package: internal/media
  test: TestAViewerWhoCannotDecode
- name: audio-before-small
  file: repair/due.go
  text: "return audioLead + smallLead"
  with: "return audioLead"
  package: internal/lab/edgecases
  test: TestSmallEncodingsDoNotTake
- name: track-off
  file: allocate/claim.go
  text: "return !top.sending &&"
  with: "return false && !top.sending &&"
  package: internal/media/allocate
  test: TestCamerasThatAreOff
- name: up-told-rtt
  file: reports.go
  text: "+s.up.hiddenRTT()"
  with: ""
  package: scenarios
  test: TestUntunedLinks/^up-far$
- name: screen-page-rate
  file: upkeep.go
  text: "+= s.pageRate()"
  with: "+= 0"
  package: internal/media
  test: TestAStillScreenIsPacedForItsNextPage
- name: ask
  file: feedback/ask.go
  text: "askAbove = 0.04"
  with: "askAbove = 1"
  package: internal/lab/edgecases
  test: TestOnlyALossyViewerWithRoom
- name: ask-room
  file: transmit.go
  text: " || !d.peer.up.hasRoomForReports()"
  with: ""
  package: internal/lab/edgecases
  test: TestOnlyALossyViewerWithRoom
- name: ask-crowded
  file: feedback/ask.go
  text: "crowdedQueue, crowdedAfter = 30 * ms"
  with: "crowdedQueue, crowdedAfter = 3000 * ms"
  package: internal/lab/edgecases
  test: TestRequestsForReportsDoNotSwamp
- name: ask-publishers
  file: feedback.go
  text: "!d.peer.up.sendsVideo()"
  with: "true"
  package: internal/lab/edgecases
  test: TestAFarViewersOwnDelaysDoNotPass
- name: ask-way-back
  file: feedback/ask.go
  text: "p.lastRTT-waited"
  with: "p.lastRTT"
  package: internal/lab/edgecases
  test: TestAFarViewersOwnDelaysDoNotPass
- name: up-burst-not-loss
  file: stream.go
  text: "WasFullSince(s.packets.AdvancedAt())"
  with: "Overflows()"
  package: internal/lab/edgecases
  test: TestAnOpeningThatOverflowsAThinUplink
- name: ask-rest
  file: feedback/ask.go
  text: "a.backOff(now)"
  with: "_ = a"
  package: internal/lab/edgecases
  test: TestRequestsForReportsDoNotSwamp
- name: ask-trials
  file: feedback/ask.go
  text: "mostTrials = 15"
  with: "mostTrials = 15000"
  package: internal/lab/edgecases
  test: TestAViewerWhoIgnoresRequests
- name: ask-slower
  file: feedback/ask.go
  text: " + a.rest/restPerGap"
  with: ""
  package: internal/lab/edgecases
  test: TestRequestsForReportsDoNotSwamp
- name: small-far
  file: repair/insurance.go
  text: "farLoss, farTries = 0.1"
  with: "farLoss, farTries = 1.0"
  package: internal/media/repair
  test: TestASmallEncodingIsInsuredFromTheStart
- name: small-risk
  file: repair/insurance.go
  text: "smallRisk = 0.1"
  with: "smallRisk = 1"
  package: internal/media/repair
  test: TestASmallEncodingOrAScreen
- name: rival-wide
  file: bwe/rival.go
  text: "r.wide && now-r.seenAt"
  with: "false && now-r.seenAt"
  package: internal/media/bwe
  test: TestAQueueLeavesThinVideoAtOnce
- name: rival-pace
  file: bwe/estimator.go
  text: "*rivalPace"
  with: ""
  package: internal/media/bwe
  test: TestAPausedVideoGetsItsShare
- name: rival-first-share
  file: bwe/rival.go
  text: "firstShare = 0.5"
  with: "firstShare = 1"
  package: internal/media/bwe
  test: TestAPausedVideoGetsItsShare
- name: raise-beside-rival
  file: allocate/allocate.go
  text: "l.Proven || l.Rival"
  with: "l.Proven"
  package: scenarios
  test: TestUntunedLinks/^download-sdk$
- name: page-tokens
  file: repair/insurance.go
  text: "max(l.Demand, l.PageDemand)"
  with: "l.Demand"
  package: internal/media/repair
  test: TestAStillScreensViewerSavesTokens
- name: screen-risk
  file: repair/insurance.go
  text: " || t.stream.Screen"
  with: ""
  package: internal/media/repair
  test: TestASmallEncodingOrAScreen
- name: page-uplink
  file: screen.go
  text: ", s.uplinkPageLimit()"
  with: ""
  package: internal/media
  test: TestOnlyAStillScreenInAV1
- name: page-awaited
  file: pages.go
  text: " && s.source.Rate() < stillScreen"
  with: ""
  package: internal/media
  test: TestOnlyAStillScreenInAV1
- name: page-uplink-proven
  file: bwe/uplink.go
  text: "\t\treturn 0\n\t}\n\treturn max(u.link"
  with: "\t}\n\treturn max(u.link"
  package: internal/media/bwe
  test: TestOnlyAQueueProves
- name: page-hurried
  file: screen.go
  text: " && !sub.missesPage(now)"
  with: ""
  package: internal/media
  test: TestAPageThatASlowViewerHasLost
- name: page-passes
  file: pages.go
  text: "return now-sub.stream.pages.at < unit.Upkeep &&"
  with: "return false &&"
  package: internal/media
  test: TestAPageThatASlowViewerHasLost
- name: page-loss-expected
  file: pages.go
  text: "Down.Expected()"
  with: "Down.Share()"
  package: internal/media
  test: TestAPageThatASlowViewerHasLost
- name: page-drains
  file: pages.go
  text: "waited < drainsWithin"
  with: "false"
  package: internal/media
  test: TestASlowKeyframeWaits
- name: page-overflows
  file: feedback.go
  text: "d.pageOverflows()"
  with: "false"
  package: internal/media
  test: TestWhatAPageLosesInAFullQueue
- name: page-behind
  file: pages.go
  text: "if sub.waiting(now)+d.estimator.Queue() > mayWait"
  with: "if false"
  package: internal/media
  test: TestAPageThatWaitsTooLong
- name: audio-first
  file: downlink.go
  text: "if d.path.Down.Share() >= gatherLoss"
  with: "if false"
  package: internal/media
  test: TestAudioLeavesAheadOfVideo
- name: up-told-far
  file: reports.go
  text: "130 * ms, 3"
  with: "130 * ms, 1"
  package: scenarios
  test: TestUntunedLinks/^up-far-light$
- name: fall-overflow
  file: bwe/estimator.go
  text: "overflowing := e.overflowRate(now)"
  with: "overflowing := 0 * e.overflowRate(now)"
  package: internal/media/bwe
  test: TestALinkThatOverflowsIsTakenToHaveFallen
- name: pause-has-no-rate
  file: bwe/delay.go
  text: "busyAbove || held:"
  with: "busyAbove || held && false:"
  package: scenarios
  test: TestUntunedLinks/^lossy-stalls$
- name: fall-burst
  file: bwe/overflow.go
  text: "if arriving > m.longest.arriving"
  with: "if false"
  package: internal/media/bwe
  test: TestARadiosBurst
- name: fall-own-link
  file: bwe/fall.go
  text: "case f.held >= ownProbes:"
  with: "case true:"
  package: internal/media/bwe
  test: TestOnlyALinkThatHasHeldProbesBack
- name: fall-return
  file: upkeep.go
  text: "case d.allocator.Short() &&"
  with: "case false &&"
  package: scenarios
  test: TestEveryScenarioThatNeedsNoClusterMeetsItsBounds/^swing$
- name: fall-up-backlog
  file: fall.go
  text: "!up.Fallen(now)"
  with: "true"
  package: scenarios
  test: TestEveryScenarioThatNeedsNoClusterMeetsItsBounds/^swing$
- name: fall-at-once
  file: bwe/fall.go
  text: "if carried == 0 {"
  with: "if true {"
  package: scenarios
  test: TestEveryScenarioThatNeedsNoClusterMeetsItsBounds/^swing-av1$
- name: fall-down-at-once
  file: bwe/fall.go
  text: "e.fall.level/startGain); carried > 0"
  with: "e.fall.level/startGain); false"
  package: internal/media/bwe
  test: TestADownlinksFallIsReadFromItsArrivalsBeforeItLosesAny
- name: fall-pauses-nacks
  file: requests.go
  text: "drowning || s.floods(now)"
  with: "drowning"
  package: internal/media
  test: TestALargeCamerasLossesAreNotAskedForWhileItFloodsAFallenUplink
- name: fall-insures-cover
  file: repair/insurance.go
  text: "bridges := (l.Fallen ||"
  with: "bridges := (false ||"
  package: internal/media/repair
  test: TestOnlyTheSmallEncodingStaysInsuredThroughAFall
- name: fall-warns-downlink
  file: orders.go
  text: "case d.estimator.Warned(now):"
  with: "case false:"
  package: scenarios
  test: TestEveryScenarioThatNeedsNoClusterMeetsItsBounds/^swing-av1$
- name: fall-awaits-drain
  file: requests.go
  text: "|| s.awaitsDrain(now)"
  with: ""
  package: scenarios
  test: TestEveryScenarioThatNeedsNoClusterMeetsItsBounds/^swing-av1$
- name: fall-awaits-slowdown
  file: picture.go
  text: "|| sub.awaitsSlowdown(now)"
  with: ""
  package: scenarios
  test: TestEveryScenarioThatNeedsNoClusterMeetsItsBounds/^swing-av1$
- name: covered-keeps-rung
  file: allocate/allocate.go
  text: "a.deficit < slowingDeficit"
  with: "false"
  package: scenarios
  test: TestEveryScenarioThatNeedsNoClusterMeetsItsBounds/^swing-av1$
- name: fall-up-trains
  file: bwe/train.go
  text: "m.fallen && m.train"
  with: "false && m.train"
  package: scenarios
  test: TestEveryScenarioThatNeedsNoClusterMeetsItsBounds/^swing-av1$
- name: all-weak
  file: allocate/share.go
  text: "return v.share >= leastLarge })"
  with: "return true })"
  package: scenarios
  test: TestEveryScenarioThatNeedsNoClusterMeetsItsBounds/^swing-av1$
- name: probe-repeats
  file: bwe/probe.go
  text: "unit.RateOf(p.untimed,"
  with: "unit.RateOf(0,"
  package: internal/lab/edgecases
  test: TestAPausedPictureReturnsOnAThinFarLossyLink
- name: route-lossy
  file: bwe/route.go
  text: "!e.rival.loses(routeLoss)"
  with: "e.rival.runs.Mean < routeLoss"
  package: internal/lab/edgecases
  test: TestARouteThatGrowsInSmallStepsIsNotTakenForADeepQueue
- name: up-policer
  file: bwe/policer.go
  text: "policedLoss = 0.25"
  with: "policedLoss = 1"
  package: internal/lab/edgecases
  test: TestAPublisherFollowsAPolicerThatPassesWholeFrames
- name: up-overload
  file: bwe/overload.go
  text: "u.overload.count(skipped, u.delay.queue)"
  with: ""
  package: internal/lab/edgecases
  test: TestACrowdWithNoCommonNetworkBacksOff
- name: up-policed-overload
  file: bwe/overload.go
  text: "u.policer.rate != 0 || now < u.policer.restUntil"
  with: "false"
  package: internal/lab/edgecases
  test: TestAPlainClientFollowsItsPolicer
- name: overload-is-scattered
  file: bwe/overload.go
  text: "scatteredShare = 0.7"
  with: "scatteredShare = 0"
  package: internal/media/bwe
  test: TestOnlyScatteredLossIsAnOverload
- name: trial-of-a-cap
  file: bwe/overload.go
  text: "if u.trial.clears("
  with: "if false && u.trial.clears("
  package: internal/lab/edgecases
  test: TestAnUplinkWhoseScatteredLossIsRepairedKeepsTheLargePicture
- name: no-cap-on-sound-alone
  file: bwe/overload.go
  text: "sender.Demand < leastOverload"
  with: "sender.Demand < 0"
  package: internal/lab/edgecases
  test: TestANearUplinkThatLosesHalfInBurstsSeldomFreezes
- name: policer-is-no-crowd
  file: bwe/overload.go
  text: "case policed:"
  with: "case false && policed:"
  package: internal/lab/edgecases
  test: TestAViewerBehindAPolicerKeepsTheLargePicture
- name: up-own-overflow
  file: bwe/overload.go
  text: "|| !u.Capped() &&"
  with: "|| false && !u.Capped() &&"
  package: internal/lab/edgecases
  test: TestAJammedUplinkSendsOnlyItsSmallCameraAndThenBothAgain
- name: up-ladder
  file: jam.go
  text: "s.id == track.Camera &&"
  with: "false && s.id == track.Camera &&"
  package: internal/lab/edgecases
  test: TestAJammedUplinkSendsOnlyItsSmallCameraAndThenBothAgain
- name: up-fall-is-no-overload
  file: bwe/overload.go
  text: "if u.overflowsByItself(now)"
  with: "if false && u.overflowsByItself(now)"
  package: scenarios
  test: TestEveryScenarioThatNeedsNoClusterMeetsItsBounds/^swing-av1$
- name: fade-is-no-overload
  file: bwe/overload.go
  text: "return !lately(now, o.workedAt)"
  with: "return true"
  package: internal/lab/edgecases
  test: TestRepairsWorkAgainWithinASecondOfHeavyLoss
- name: group-trust
  file: bottleneck/way.go
  text: "g.sure && 3*len(g.members)"
  with: "false && 3*len(g.members)"
  package: internal/lab/edgecases
  test: TestASchoolThatIsTightBothWays
- name: group-short-buffer
  file: bottleneck/control.go
  text: "min(max(c.buffer/2, fullWait/3), fullWait)"
  with: "fullWait"
  package: internal/lab/edgecases
  test: TestAGroupKeepsItsLinksBufferFromFilling
- name: group-bears
  file: bottleneck/control.go
  text: "if vain && c.vain {"
  with: "if false {"
  package: internal/lab/edgecases
  test: TestAGroupHoldsItsShareBesideDownloads
- name: group-expels
  file: bottleneck/group.go
  text: "m.credit < -leastRounds || m.guest == 1"
  with: "false"
  package: internal/lab/edgecases
  test: TestLinksThatShareOnlyAnAddress
- name: group-recovery
  file: bottleneck/control.go
  text: "ripe = ripest"
  with: "_ = ripe"
  package: internal/lab/edgecases
  test: TestASchoolGetsItsPicturesBackSoonAfterADip
- name: group-sound
  file: shared.go
  text: "down.Rate += p.down.allocator.FurtherSound()"
  with: "_ = down"
  package: internal/lab/edgecases
  test: TestAClassesSoundDoesNotComeOutOfItsShare
- name: group-release
  file: bwe/share.go
  text: "min(ample, u.Link())"
  with: "ample"
  package: internal/lab/edgecases
  test: TestLinksThatShareOnlyAnAddress
- name: group-proof
  file: bottleneck/group.go
  text: "len(g.members)}"
  with: "len(g.members)}\n\tg.sure = true"
  package: internal/media/bottleneck
  test: TestThousandsOfStrangers
- name: group-silent
  file: bottleneck/member.go
  text: "m.age > repeats &&"
  with: "false &&"
  package: internal/media/bottleneck
  test: TestALastBurstOfLossIsNoSwampedLink
- name: group-loses-together
  file: bottleneck/control.go
  text: "&& !l.together"
  with: "&& false"
  package: internal/media/bottleneck
  test: TestLossWithNoQueueGivesAShareOnly
- name: group-restore
  file: bottleneck/keeper.go
  text: "case r.Shares[d].Rate > 0 &&"
  with: "case false &&"
  package: internal/media/bottleneck
  test: TestANewKeeperGoesOn
- name: group-narrower
  file: bwe/share.go
  text: "c.narrowerAt = cmp.Or(c.narrowerAt, now)"
  with: "_ = cmp.Or(c.narrowerAt, now)"
  package: internal/lab/edgecases
  test: TestAMemberWithANarrowerLink
- name: follow-link
  file: bwe/motion.go
  text: "if !e.windowed ||"
  with: "if true || !e.windowed ||"
  package: internal/lab/edgecases
  test: TestALessonStaysLiveOnALinkWhoseRateMoves/^down$
- name: up-margin
  file: bwe/motion.go
  text: "if u.Motion() != Restless {"
  with: "if true {"
  package: internal/lab/edgecases
  test: TestALessonStaysLiveOnALinkWhoseRateMoves/^up$
- name: window-ends
  file: bwe/motion.go
  text: "&& thin < thinAfter && stuck < unbearableQueue"
  with: ""
  package: internal/lab/edgecases
  test: TestALinkThatFallsBelowTheCoverKeepsItsSound
- name: cover-passes-silence
  file: feedback/silence.go
  text: "darkAfter && !p.Windowed"
  with: "darkAfter"
  package: internal/lab/edgecases
  test: TestAStallOfTheUplinkDoesNotStopThePictureComingDown
- name: window-ends-when-thin
  file: bwe/motion.go
  text: "thin < thinAfter"
  with: "true"
  package: internal/lab/edgecases
  test: TestALinkThatMovesAndThenStaysThinKeepsUp
- name: window-needs-top-rung
  file: moving.go
  text: "sub.claim.Rung() == allocate.Top"
  with: "true"
  package: internal/lab/edgecases
  test: TestAFastLinkThatMovesAndThenFallsSoonClearsItsQueue
- name: window-follows-media
  file: moving.go
  text: "min(d.estimator.Estimate(), d.peakDemand*windowGain)"
  with: "d.estimator.Estimate()"
  package: internal/lab/edgecases
  test: TestALinkThatHasMovedLosesNoMoreSoundInAFall
- name: clogged
  file: moving.go
  text: "d.orders.clogged &&"
  with: "false &&"
  package: internal/lab/edgecases
  test: TestALinkThatHasMovedLosesNoMoreSoundInAFall
- name: unreached-limit-probed
  file: upkeep.go
  text: "limit > 0 && d.estimator.ProbePast"
  with: "false && d.estimator.ProbePast"
  package: internal/lab/edgecases
  test: TestEveryVideoIsBackAfterADip/classmate
- name: probe-lifts-page-limit
  file: bwe/probe.go
  text: "if p.pastLimit {"
  with: "if false {"
  package: internal/lab/edgecases
  test: TestEveryVideoIsBackAfterADip/slides_go
- name: share-lapses
  file: bottleneck/control.go
  text: "c.sinceCut-lapsesAfter"
  with: "0"
  package: internal/media/bottleneck
  test: TestAShareLapsesWhileNobodyUsesIt
- name: unused-share-lapses
  file: bottleneck/group.go
  text: " || g.unused > lapsesAfter"
  with: ""
  package: internal/media/bottleneck
  test: TestAShareLapsesWhileNobodyUsesIt
- name: trains-lapse
  file: bwe/uplink.go
  text: "u.trains.lapse(now, unqueued)"
  with: "_ = unqueued"
  package: internal/lab/edgecases
  test: TestEveryVideoIsBackAfterADip/twice
- name: motion-lapses
  file: bwe/uplink.go
  text: "u.delay.motion.lapse(now + u.lead)"
  with: ""
  package: internal/lab/edgecases
  test: TestACoverEndsThoughTheLinkThatMovedSendsNothing
