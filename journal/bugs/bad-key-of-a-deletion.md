# One bit in the key of a deletion lost another room

**State.** Fixed.

**Found by.** The project's own flips of bits, and then a model-run outside test of the store.

**How it showed.** After a restart, reads said 404 for `lesson0`, because `lesson1` had been deleted.

**Cause.** A deletion has no value to hold a checksum.

**Fix.** Every release has written enough beside it. A room or a relay is deleted with its fence, whose name is a hash of the key. A copy or a handover is
deleted with a write of its room. A deletion ends a live record, and shares its key with no other write of its transaction. `member/history.go` checks all that,
so old disks are covered too.

**Test.** `TestEveryFlippedBitInTheKeyOfADeletionIsFound`, `TestACompactionThatWasCutShortIsNoDamage`.

**Cost.** The checker keeps a hash of each live key.

**What failed.** Asking only that a deletion follows a closed record would miss copies and relays, and expired rooms are deleted while open. Where a compaction
was cut short, only the rule of the fence applies to the part that it was to drop.
