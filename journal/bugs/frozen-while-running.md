# A disk that froze under a running node was not compared

**State:** fixed. 4f52032 and 1fc6ab4 have it. [A restart of that node itself](restart-on-a-frozen-disk.md) still fails.

**Found by:** a model-run outside test of the fix for a cold start beside a disk that takes no writes.

**How it showed:** one disk of three was frozen while its node ran, and another node was then restarted. The store was down until the thaw (6 of 6; 0 of 2 with a read-only disk).

**Cause:** there were two. The member's process hangs in a write and outlasts its kill, and its parent waited for its end before it started another.
And if only raft's log hung, the member was never killed: it went on saying that it had a leader, and the others asked it for a copy in vain.

**Fix:** a member of several whose raft loop has stood still for 10 s is killed, like one that gives no report. If it is still there a second later, a member that only reads runs beside it until it ends
(`internal/store/member/unwritable.go`). The killed one keeps its lock on the database, so the check reads a copy in memory. If it cannot make one, it gives no verdict, and the others wait.

The rule for choosing a disk is as it was. A killed process never runs again, so all that it acknowledged is on the disk that is compared. A write that lands at the thaw was acknowledged to nobody, as after a crash.
No member writes to that disk until the killed one has ended.

**Test:** `TestTheOthersRestartBesideADiskThatFrozeUnderItsMember` in `internal/store` freezes a real ext4 that is the only disk with an acknowledged room. It fails without any one of the three parts, and needs the right to mount.
With real nodes, the store was back 13 to 17 s after restarts that came right after a freeze, and none of 1,614 acknowledged writes was lost.

**Cost:** the store is still down for those seconds. The copy takes as much memory as the database, for the length of a check.
A member whose sync takes over 11 s is now always killed, where it took up to 20 s. That includes all three, if their disks stall together. They then go on from their own disks.

**What failed:** a reader without the copy. It could not get the lock, called the sound disk damaged, and the test lost its room to an old disk.
Read, and not played: a copy that the member had begun to serve as it hung holds up the asker for a minute, and a disk that freezes in the moment in which etcd starts on it is still waited for.

**Also fixed:** a model-run outside test of the fix found that a quiet store took 62 to 64 s in place of 12 (4 of 5). With no write, the frozen member does not stall, so it is chosen as the donor. The copy makes it hang, and the asker waited a minute.
A donor that runs now gets 5 s, and twice that at each further try. `TestADonorThatRunsAndSendsNothingIsGivenUpSoonAndThenLater` in `internal/store/member` checks that.

That test also saw one member of three killed when every sync took 3 s, which is less than the 11 s above. The store is down at that speed anyway. The likely cause is several writes in a row with no tick between them.
