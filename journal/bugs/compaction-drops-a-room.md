# A compaction erased a room whose record had one bad bit

**State.** Fixed.

**Found by.** A model-run tester of the operator's tools, as a lead.

**How it showed.** A bit in a record's place in its transaction was flipped 8 s before a compaction. A store of one lost the room with no word of damage in 1 run of 2,
and did not get ready in the other. With three members the damage was found in 8 of 8.

**Cause.** Compaction deletes each old record that etcd's index does not list under the revision and place that the file has for it. The file that was left passed every check.

**Fix.** Before compaction deletes a record, the member's guard asks the index whether it is its key's latest. If so the record stays, and the disk counts as damaged.
With the fix, a store of one refused to start on that disk in 5 of 5 runs. In the two where salvage was tried, it saved all 20 rooms.

**Test.** `TestCompactionKeepsARecordWhoseRevisionIsDamaged` in `internal/store/member`. Without the fix the room is gone in two of its three cases of damage, and no damage is noted.

**Cost.** One more lookup in the file and one in the index for each record that is compacted. It was not measured.

**What failed.** Nothing.
