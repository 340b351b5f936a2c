# One bit on a running member gave a room another room's members

**State.** Fixed.

**Found by.** A model-run tester of the operator's tools. ce391a4 has it too.

**How it showed.** Two rooms were written in one transaction, as by a restore. After one flipped bit, a read of one gave the other. A change of its budget then stored the other's members on every disk, and a stranger got a token (4 of 4 runs).

**Cause.** etcd files a record under its revision and its place in the transaction, and no sum covers the place. With that changed, a lookup of the next record found this one, whose sum is good. Nothing compared the key with the one that was asked for.

**Fix.** A member's guard looks through the transaction at each lookup, and treats two records at one place as damage. A node also refuses a record of another key, which covers an external etcd.

**Test.** `TestNoFlippedBitInARecordsPlaceGivesItForAnotherKey` in `internal/store/member`.

**Cost.** Each lookup visits its transaction's keys: about five, or 26 after a restore.

**What failed.** Comparing with the next record alone is not enough, since one bit can move a record by many places.
