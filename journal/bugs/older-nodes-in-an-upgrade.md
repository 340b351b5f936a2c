# In an upgrade, a node of 9cdb8be deletes idle rooms, and a rebuild evicts older nodes

**State:** ended. Nodes of 0.5 and earlier [no longer serve beside this program](../old-programs.md). A rebuilt store still starts at the newest version, which docs/upgrading.md states.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** the last node of 9cdb8be deleted a room that had been idle for its `room-expiry`, which is seven days by default. And a store that was rebuilt in mid-upgrade began at the newest version, so the relay that was still to upgrade was evicted.

**Cause:** the older program sweeps by its own setting, through its own member of the store. And an empty store cannot tell a rebuild from a new cluster, which must start at the newest version.

**Fix:** none. A rolling upgrade to this release starts from a952c4fe, which expires no room by default. An evicted relay loses nothing, says why it exits, and rejoins once it is upgraded.
If an older node comes first, the rebuilt cluster has its version. A restore then [no longer drops attendance](backups-drop-bills.md).

**Test:** `TestAnOlderProgramThatRegistersAfterTheRiseIsEvicted` in `internal/node` shows the eviction. It cannot be expected to fail: a new cluster gets the very same calls, and must evict. The deletion has no test, since all of its code is in the program of 9cdb8be, which the tests cannot build.

**Cost:** none.

**What failed:** on paper, [booking every room far ahead](../room-expiry.md), and starting new clusters at the oldest version. Each new cluster would then bill nothing until it was raised.
