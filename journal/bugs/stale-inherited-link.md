# A new owner started from a dip that was over

**State.** Fixed. It came with [the fix that passes downlinks on](takeover-forgets-the-downlink.md).

**Found by.** A model-run outside test of resuming.

**How it showed.** In a class of eight, one link fell to 0.7 Mbit/s for 4 s and healed. All seven pictures played again, and the owner crashed. They then took up to 5.9 s, in 2 of 3 crashes.

**Cause.** Three things. The rate that was passed on stayed near the dip's limit, whatever the link had carried since. The list of paused videos was up to 2 s old. And the new owner raised one video for each probe.

**Fix.** The rate is at least the load that the link carries with no wait. The standbys are told as soon as a paused video returns. In its first 2 s, a new owner probes for all paused videos together, and raises all that fit.

**Test.** `TestALimitThatALinkHasOutgrownIsNotPassedOn` in `internal/lab/edgecases`, `TestStandbysLearnAtOnceThatAPausedVideoHasReturned` in `internal/control/signal`, and `TestOneProbeBringsBackAllThatTheLastOwnerHadPaused` in `internal/media/allocate`. On real processes, the longest standstill in four crashes was 0.8 s.

**Cost.** One more call to the standbys for each video that returns. On a link that has healed only in part, a video that was paused before the move may wait those 2 s.

**What failed.** The first of the three changes alone left standstills of 1.6 to 2.7 s.
