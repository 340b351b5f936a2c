# Raft's snapshot copied a damaged database to a sound member

**State.** Fixed.

**Found by.** A model-run outside test of the store.

**How it showed.** One bit flipped in a key on the leader's disk, and a follower fell 42,000 writes behind. Reads then showed a removed member, and two disks of
three were bad.

**Cause.** Only the copy of a start was checked.

**Fix.** `member/snapshot.go` receives the database in etcd's place, and runs the checker before raft hears of it. The sender of a bad one is told. It checks
itself, hands over the lead, and replaces its disk.

**Test.** `TestALeadersDamagedDatabaseIsNotTaken`.

**Cost.** A member that is far behind catches up later by one check.

**What failed.** Refusing all snapshots keeps the store down when one member is dead and another far behind. Checking a file and then passing it to etcd's
handler needs space for a third copy.
