# One wrong clock made an earlier store pass for the later one

**State.** Fixed for stores that this release labels.

**Found by.** A model-run outside test of the core under faults.

**How it showed.** One earlier disk kept the cluster from starting. Two of them overwrote the present store's only disk in silence.

**Cause.** The label was dated by whichever node wrote it.

**Fix.** The member that takes the label dates it by the median of the members' clocks. A labelled disk of another store is set aside whatever its date, so a
wrong one loses nothing.

**Test.** `TestOneWrongClockDoesNotDateAStore`, `TestADiskFromBeforeARebuildYields`.

**Cost.** A disk of an earlier store takes space until it is deleted. A founding waits up to 1 s for a member that is silent.

**What failed.** A label of ce391a4, or of a store of one, has only one clock behind it, and nothing can mend that afterwards.
