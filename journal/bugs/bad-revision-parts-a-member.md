# One bit in a revision parted a running member from the others

**State.** Fixed.

**Found by.** A model-run outside test of the store.

**How it showed.** A removal compared against the bad number, held on that member alone, and was acknowledged. When a sound member took the removal, the bad one
failed it as it applied it. Its revisions then differed, reads of other rooms were wrong, and sound nodes exited.

**Cause.** Checksums were checked in answers, but etcd also reads records to compare them, on every member. A bit in the label did the same.

**Fix.** `member/guard.go` stands between etcd and its database. Writes compare only revisions and the label. A record's true revision is its key in the file,
and the label is remembered, so the guard hands etcd the truth and marks the disk as damaged. The member stays in step, and the quorum can use it until it is
replaced.

**Test.** `TestNoFlippedBitInARecordChangesWhatAWriteDecides` flips every bit of a room's record and of the label.
`TestTheGuardStandsBeforeTheDatabaseOfASnapshotToo`.

**Cost.** Each record is parsed twice, and a start builds etcd's index twice: see [the figures](damage-lies-unseen.md). One private field of etcd is set by
reflection, since it has no hook for a snapshot's database.

**What failed.** Checking answers against etcd's index, which a review tried, misses the member that only applies. Taking each answer from two members doubles
the reads and misses watches. Calling `Restore` after a snapshot can deadlock with a write. Refusing all calls once damaged would make one bad record on all
disks stop the store.
