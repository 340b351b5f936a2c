# An erasure was done while Object Lock kept a report's part that had come late

**State.** Fixed.

**Found by.** The author of the holders, by reading. A model tester then showed it on the real programs.

**How it showed.** A room was erased while its only part took 3 s to reach a bucket with a default retention. The erasure was `done`, and the bucket kept that part.

**Cause.** The archive confirmed the job while it had nothing of the room. The writer then failed to remove its part, and left the lock to the archive's holder.

**Fix.** A writer that meets a lock has the archive owe that file's jobs again, before its write ends. Until then the write itself keeps them pending.

**Test.** `TestALockedPartThatComesAfterTheArchivesWordKeepsItsErasurePending`.

**Cost.** One write to the store for each such part. By reading, a relay that is killed between the part's arrival and that write still leaves it unowed. Nobody has shown that.
