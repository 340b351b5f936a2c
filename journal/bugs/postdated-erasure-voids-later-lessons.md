# An erasure by a fast clock voided later lessons

**State:** fixed.

**Found by:** a model tester, by reading.

**How it showed:** in virtual time, in two ways. Once a postdated note's time had passed, a new process took it at its word, and hid the lessons in between.
And a lone node whose clock was set back after an erasure kept no report of that room until the erasure's time came.

**Cause:** only a process's memory said that a note was postdated. That also needed the file's own date to be right, and the store's list had no such rule.

**Fix:** a reader who finds a note ahead of its clock leaves an empty file beside it. The note then counts from the earlier of the two files' dates, if that is over 10 s before its time. A node that knows the time gives it to an erasure that the store lists in the future.

**Test:** `TestADatedNoteThatWasAheadCountsFromWhenItWasThere` in `internal/egress/archive`, and `TestNoClockDecidesWhatAnErasureTakes` in `internal/egress/report`.

**Cost:** a clock that is wrongly set back looks the same as one that is corrected. So [a spool does not follow it](set-back-clock-spares-spooled-files.md).

**What failed:** going by a note's date alone was ruled out. On an archive with a slow clock, every erasure would miss its last files.
