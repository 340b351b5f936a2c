# A restore that shrinks its pages counts restored rooms as kept

**State.** Open at a952c4fe. It did not repeat at 0c340462.

**Found by.** A model tester of the operator's tools, at a952c4fe.

**How it showed.** It said "restored 4957 rooms" and "kept 43 that exist", though none had existed. The data was whole. 2 of 5 runs. One run at 0c340462 was right.

**To repeat it.** Restore 5,000 rooms of 90 visits each. Once room 400 is stored, pause two of three nodes for 14 s.

**Cause.** `restoreCommand.Run` named each run after the page's place divided by 500, and pages that were cut for their attendance straddled that bound. Since 92412948 they do not.
