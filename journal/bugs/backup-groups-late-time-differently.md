# After a restore, late time can be billed twice or never

**State:** fixed.

**Found by:** [a model reviewer](../testers-of-the-last-fixes.md), in unit tests. It was not tried on real processes.

**How it showed:** a backup is taken while a stored book has late time that is not yet billed. The store then bills some of it, and the backup is restored.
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

**Fix:** only one party parts the time. A backup of a running store has that store bill what the books have late, and saves those very bills. The write holds only if the room is still as the backup read it.
If it is not, or the write fails, the backup has none of that time, like any other that its store bills later. A running lesson's late time needs no write, since its bill has one ID whatever it holds.
A backup of a stopped member's disk still makes its own bills. Its store makes no more.

| Option | Why not |
| --- | --- |
| A bill for each visit | It mends only the second and fourth rows. |
| Cut pieces at every book's end | A store that has seen only the longer book cannot know the shorter one's end. |
| Cut pieces on a fixed grid | The last piece still differs, and 40 s would be three or more bills. |
| Bill all books before the backup begins | It reads every running lesson's record twice, and a book can still come in between. |

**Cost:** for each room with late time, a backup reads the heartbeats and makes the write that the sweep would have made within a minute.

**What it does not cover:** a disk that stopped before its store did lacks the bills of that time, so a book that is older than those can repeat them.

**Test:** `TestLateTimeIsBilledOnceIfABackupAndItsStoreGroupItDifferently` in `internal/egress/events` has the four rows on a real store, for kept and deleted rooms. All eight fail without the fix.
