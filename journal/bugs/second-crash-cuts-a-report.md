# A second crash cuts a report short

**State.** Fixed. Samples are lost only if their relay's disk does not return, and its partner dies too. The report then says so. The key that is described below has since been given up: see [why](../drafts-are-held.md).

**Found by.** A model tester, once, at 2ed203ca: [its report](../testers-of-2ed203ca-operator.md).

**How it showed.** A report lacked its lesson's last 14 s, and named nothing as missing. Its relay was killed as the lesson ended, and another 17 s later.

**Cause.** A partner kept a dead relay's entries only in memory, for 20 s, or 80 s with an archive. And a relay with nothing to send did not notice its partner's death for up to 30 s. The test shows this in virtual time. The tester's run fits it, and was not repeated.

**Fix.** A relay calls its partner each second while any of its entries is unwritten. A partner writes what it holds of a process that has been silent for 5 s.
Within 4 s of a part's start, its relay writes an empty note, which it removes once the part is written. A reader who finds a note and no part at its time names that in `missing`. This covers a lone node's crash too.

**Test.** `TestAReportOutlastsTwoCrashesSoonAfterItsLesson`, `TestAReportThatTwoCrashesAtOnceCutShortSaysSo`, `TestOneCrashAtAnyTimeLeavesNothingNamedAsLost`, `TestAWrittenPartLeavesNoNote`.

**Cost.** About 20 empty calls after a relay's last lesson, and more files after a stall or a change of partner. Each part takes one more write and a removal.
A loss goes unnamed if the part was under 4 s old, or if a partner or an erasure had just cut it in two.

**What failed.** Keeping the samples would take a write each few seconds for each lesson, where there is now one in up to 15 minutes. That was ruled out.
Going by a missing `left` event finds nothing if the whole lesson is lost. Having every partner write notes too made a third replica in `TestALostReplicaIsMadeAgainAndNoThird`, so only the partner of a relay with no disk does.

## The draft

A relay with a `data-dir` now appends its entries to one file each second, and syncs it. Every five minutes it writes that file anew from the parts in memory. Its next process writes the parts that it finds there.
That is one write a second for each relay, where the design that was ruled out above had one for each lesson.

The hard part was erasure. A relay with a working archive keeps no report on its disk, so that it can die and hold up no erasure. A log with children's names would have ended that.

| Option | Verdict, by reasoning |
| --- | --- |
| List each disk with a log as a holder | Every erasure would be pending from any relay's death until an operator declared its disk wiped. |
| Log only where there is no archive | It leaves out the usual cluster. |
| Log to the archive | One file has many rooms, so each erasure would rewrite files of every relay. |
| **Encrypt the log with a key in the store, which each erasure deletes** | Chosen. A dead disk's log is void at once. A live relay writes its own anew, without what was erased. No backup has the key. |

**Test.** `TestAReportOutlastsTwoCrashesAtOnce`, `TestADraftThatIsCutShortGivesWhatItHas` and `TestAnErasureWaitsForADraft` in `internal/egress/report`. `TestALoneNodesReportOutlastsItsCrash` in `internal/lab/control` kills a real node.

**Cost.** Any erasure voids every dead relay's draft, and a live one's for up to 10 s. A run of erasures has it written anew for at most a twentieth of the time, so it can be void for longer. etcd's history keeps a deleted key for some minutes. The CPU on a full relay was not measured.

**What failed.** A recovered part must merge its calm samples as the partner's copy does, or the reader gets overlapping ones. So the log marks where each part begins. The first test compared whole reports and failed about half of the time, since a partner's copy pairs the last samples differently. It now compares all but the samples.
