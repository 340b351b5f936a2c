# A second crash cuts a report short

**State.** Fixed for crashes over 7 s apart. Open for closer ones.

**Found by.** A model tester, once, at 2ed203ca: [its report](../testers-of-2ed203ca-operator.md).

**How it showed.** A report lacked its lesson's last 14 s, and named nothing as missing. Its relay was killed as the lesson ended, and another 17 s later.

**Cause.** A partner kept a dead relay's entries only in memory, for 20 s, or 80 s with an archive. And a relay with nothing to send did not notice its partner's death for up to 30 s. The test shows this in virtual time. The tester's run fits it, and was not repeated.

**Fix.** A relay calls its partner each second while any of its entries is unwritten. A partner writes what it holds of a process that has been silent for 5 s.

**Test.** `TestAReportOutlastsTwoCrashesSoonAfterItsLesson`. `TestAReportThatTwoCrashesAtOnceCutShortSaysSo` is expected to fail.

**Cost.** About 20 empty calls after a relay's last lesson, and more files after a stall or a change of partner. If both die within 7 s, the unwritten entries are still lost, and the report does not say so.
