# A disk from before an earlier release's rebuild won

**State.** Fixed.

**Found by.** The project's own review, and then a model-run outside test of the store.

**How it showed.** bcdecc3 rebuilt a store, and was upgraded within three minutes. One earlier disk came back with a higher term. All 20 new rooms were lost.

**Cause.** No disk had a label, and none of the two other marks was on all disks. Nothing told them apart, and that was taken for sameness.

**Fix.** What a disk has committed is on a quorum of its own store. So an unlabelled disk wins only if enough others share a mark with it, or hold what it has
committed. Otherwise no member starts, and the log names that disk.

**Test.** `TestDecisions`.

**Cost.** An operator must decide, also when such a store is under three minutes old, is past 10,000 writes, and has one old disk and one that lags.

**What failed.** Letting the two others win is unsafe, since the disks look the same in that second case. We had thought that no rule could help, because we
looked only for a way to tell the stores apart.
