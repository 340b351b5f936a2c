# `restore` stops when every disk of the store takes 0.6 s to sync

**State:** not a fault of `restore`. It is the limit of [a store on very slow disks](slow-disks.md).

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** a restore of 2,000 rooms ended with "stopped after 0 rooms, and safe to run again: the store has no quorum, or cannot be reached". With syncs of 0.38 s it took 19 s.

**Cause:** a call to the store has 2.5 s, and on such disks a write takes about that. The plain creation of one room was refused as `unavailable` too (2 of 2). The command repeats each page for `--wait`, 10 s by default.
In a second run, 10, 100 and 500 rooms were restored, and 2,000 stopped after 1,000.

**Fix:** none. The answer is true, and the command can be run again, or with a longer `--wait`.

**Test:** none of its own.

**Cost:** none.

**What failed:** nothing was built.
