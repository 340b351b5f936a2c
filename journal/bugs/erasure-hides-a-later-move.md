# A report leaves out a relay's death soon after an erasure

**State.** Fixed. No release had it.

**Found by.** A model tester, in the fix of [erased reports that came back](erased-report-comes-back.md).

**How it showed.** A running lesson's report was erased, and its relay was killed 4 s later. The new report had no `moved`, and said "Nothing went wrong".

**Cause.** A move is noted for all whom the room lists, who may have been silent for 40 s. So an erasure took every move of the next 40 s.

**Fix.** The relay holds such a move in memory, and adds it once the member is heard.

**Test.** `TestAMoveAfterAnErasureIsKeptForThoseWhoAreStillThere`.

**Cost.** One look into a map for each entry.
