# Damage to etcd's own records passed the check

**State.** Fixed.

**Found by.** A model-run outside test of the store. The model that fixed it added the other records.

**How it showed.** One bit in a count hid the number of the last applied entry. The log was applied twice, and reads missed an acknowledged budget.

**Cause.** The checker read those records, and compared them with almost nothing.

**Fix.** A database with records must have that number, its compaction cannot lie ahead of its last revision, and each voter must be a member. The number itself
has a checksum in the same record (`member/seal.go`).

**Test.** `TestDamageThatNoChecksumCoversIsFound`.

**Cost.** Four bytes, and a second private field of etcd. A disk that an earlier release wrote last has no such sum.

**What failed.** A sum in a record of its own would go stale under an earlier release, and then look like damage. etcd reads only the first eight bytes of the
record, so earlier releases read a sealed one and write it back without the sum.
