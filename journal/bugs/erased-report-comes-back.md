# An erased report comes back

**State.** Fixed.

**Found by.** A model-run outside test, at a952c4fe.

**How it showed.** A student shut their laptop, and the room was erased on `lesson.ended`. A minute later the report and a file had the student's name again. An erasure in the archive alone also took the 40 s that followed it, and a relay that had left the cluster kept its files.

**Cause.** A lesson ends after 15 s of silence, but its connection is sampled for 30 s. An erasure voided whole parts by their start, and reached only the relays that were listed.

**Fix.** An erasure takes each entry up to its time, and each member who has not been heard since. A part stores when each member was last heard. The store lists erasures for as long as reports are kept, and each relay applies them at its start and each minute. A note that a fast clock has dated counts from when it was made. A relay that stops in good order [takes no file with it](reports-leave-with-their-relays.md).

**Test.** `TestAConnectionThatOutlastsItsMemberUndoesNoErasure`, `TestWhatFollowsAnErasureIsKept`, `TestAnErasureThatReachesADiskLateTakesNoLaterLesson`, `TestNoClockDecidesWhatAnErasureTakes`, `TestTheReportsOfVersion05OpenWhole`.

**Cost.** An erasure is one write of the store, and fails without it, having erased what it could. Each relay reads the store once a minute, and each part's write takes one more listing. A partner of version 0.5 still writes such late entries. The disk of a forgotten relay that never returns is out of reach. No program can remove a file there. Only a key for each room, kept in the store, could make it unreadable, and then a lost store would take every report with it. That was not built.
A disk's notes of erasures go two days after the reports that they void (`TestADisksNotesOfDatedErasuresGoAfterTheReportsThatTheyVoid`). The store's list is bounded by that time alone, and each relay goes through it at its start.

**What failed.** Passing the notes from relay to relay would have spared the store. It was not built: a note is lost once all relays that had it have been replaced.
Dropping an erasure once all listed relays have it was ruled out too. A forgotten relay that returns would then have to drop all of its reports, or bring erased ones back.

**How it ended.** A relay's disk is [a holder](../erasures.md), which `relays forget` does not remove, and the store keeps only 10,000 jobs that are done. The tests are `TestAnErasureWaitsForTheDiskOfARelayThatWasForgotten` in `internal/egress/report` and `TestOnlyPendingJobsAndTheLastDoneAreKept` in `internal/store`.
