# A follower whose healthy disk froze reported damage

**State:** fixed.

**Found by:** a model's reading of etcd's source, and then a run with checks each second and freezes back to back. 18 freezes at 3 s apart had not shown it.

**How it showed:** `disk is damaged: the log ends at entry 1597, but 1948 has been applied`, and a restart of the member.

**Cause:** the check took the log to hold every applied entry. etcd hands committed entries to its applier before it saves them, and a follower that catches up gets entries that are already committed.

**Fix:** one goroutine both saves and ticks. So a log that looks bad is read again only after a tick that is later than the reading of the applied index. If none comes in an election timeout, the disk counts as not checked.

**Test:** `TestALogThatLacksAppliedEntriesIsDamagedOnlyIfNoWriteIsUnderWay` in `internal/store/member`. It stops raft's loop and raises the applied index, and freezes no disk.

**Cost:** up to 50 ms more before real damage is reported.

**What failed:** the earlier guard, which read twice. Both reads fit in one freeze, and the second took a newer applied index.
