# One bit in a length cut off a lone store's last changes

**State.** Fixed.

**Found by.** A model-run outside test of the store.

**How it showed.** A store of one started in silence without its last 50 rooms, and welcomed a removed member.

**Cause.** The length of a record has no checksum, and etcd takes a wrong one, or a zeroed sector, for a torn write.

**Fix.** `member/tear.go` looks where etcd stops. It is damage if the next record is whole by its own fields and checksum, or if a later write follows, before
which all was synced. Salvage reads on past the bad length.

**Test.** `TestNoFlippedBitInALengthCutsTheLogUnnoticed`, `TestAZeroedSectorBeforeLaterWritesIsDamage`, `TestATornLastWriteIsNoDamage`.

**Cost.** A start reads the log twice more.

**What failed.** Any whole record after the end is no proof, since a power loss can keep a later sector and lose an earlier one. A zeroed sector within the last
two writes, and a length that becomes zero at the very end of a sector there, can look exactly like that, so they pass as a tear.
A salvage then lacks those writes and exits 0. That would explain [one that a model tester saw](../testers-of-2ed203ca-operator.md), which was not reproduced.
