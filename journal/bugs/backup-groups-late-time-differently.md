# After a restore, late time can be billed twice or never

**State:** open.

**Found by:** [a model reviewer](../testers-of-the-last-fixes.md), in unit tests. It was not tried on real processes.

**How it shows:** a backup is taken while a stored book has late time that is not yet billed. The store then bills some of it, and the backup is restored.
Below, a lesson was billed to 100 s, and the application keeps the first event of each ID.

| The backup's bills | Its store's bills | The application has |
| --- | --- | --- |
| Ann 100 to 130, and Ann 130 to 150 | Ann 100 to 150, from the same two books in the other order | 20 s twice |
| Bob 100 to 130 | Ann and Bob 100 to 130, since the book had grown | 30 s twice |
| Ann 100 to 150, from the longer of two books | Ann 100 to 130, from the shorter, and then it is lost | 20 s too few |
| Ann and Bob 100 to 130 | Ann 100 to 130, and then it is lost | 30 s too few |

A deleted room's bills differ in the same way, which a real store showed with two books.
A live relay offers late time within seconds. A dead or cut-off relay's book waits for the sweep, for 30 to 60 s.

**Cause:** `sendBill` names a bill after the member and start of its first visit. Its other visits, and that one's end, depend on which spans were offered, and in what order. So one ID can stand for different time, and two IDs for the same.

By reading, the repeat is new for a finished lesson since [a backup bills its late time](rebuild-leaves-late-time-unbilled.md). Before that, a restore billed none of it.

**Workaround:** bill each member for the union of the visits in a lesson's bills, which mends the repeat. After a restore, compare that with the room's attendance, which has what the backup's bills have.

**Way out:** a bill for each visit would mend the second and fourth rows. The others need pieces that do not depend on the order of the books. Neither was built.

**Test:** `TestLateTimeIsBilledOnceIfABackupAndItsStoreGroupItDifferently` in `internal/store/room` is expected to fail.
