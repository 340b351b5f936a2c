# A second crash cuts a report short

**State.** Fixed for crashes over 7 s apart. After closer ones the samples are still lost, and the report says so.

**Found by.** A model tester, once, at 2ed203ca: [its report](../testers-of-2ed203ca-operator.md).

**How it showed.** A report lacked its lesson's last 14 s, and named nothing as missing. Its relay was killed as the lesson ended, and another 17 s later.

**Cause.** A partner kept a dead relay's entries only in memory, for 20 s, or 80 s with an archive. And a relay with nothing to send did not notice its partner's death for up to 30 s. The test shows this in virtual time. The tester's run fits it, and was not repeated.

**Fix.** A relay calls its partner each second while any of its entries is unwritten. A partner writes what it holds of a process that has been silent for 5 s.
Within 4 s of a part's start, its relay writes an empty note, which it removes once the part is written. A reader who finds a note and no part at its time names that in `missing`. This covers a lone node's crash too.

**Test.** `TestAReportOutlastsTwoCrashesSoonAfterItsLesson`, `TestAReportThatTwoCrashesAtOnceCutShortSaysSo`, `TestOneCrashAtAnyTimeLeavesNothingNamedAsLost`, `TestAWrittenPartLeavesNoNote`. `TestAReportOutlastsTwoCrashesAtOnce` is expected to fail.

**Cost.** About 20 empty calls after a relay's last lesson, and more files after a stall or a change of partner. Each part takes one more write and a removal.
A loss goes unnamed if the part was under 4 s old, or if a partner or an erasure had just cut it in two.

**What failed.** Keeping the samples would take a write each few seconds for each lesson, where there is now one in up to 15 minutes. That was ruled out.
Going by a missing `left` event finds nothing if the whole lesson is lost. Having every partner write notes too made a third replica in `TestALostReplicaIsMadeAgainAndNoThird`, so only the partner of a relay with no disk does.
