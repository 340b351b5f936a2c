# Beside nodes of bcdecc3, an honest `seen` releases a room and can end a stay

**State:** open. It came with 037b70c, [the fix for a store that went back](store-gone-back-strands-lessons.md).

**Found by:** a model-run outside test of the fix that it names.

**How it showed:** one node of three was upgraded. The store had no quorum for 5 s while that node was cut from its clients. Rooms were released in 3 of 3 runs, and in one of them two stays ended with `bad_token`. From 4f52032 it was 0 of 2, and no single fault showed it.

**Cause:** a standby of bcdecc3 sends its claim's route before that is stored. `outrun` in `internal/cluster/admit.go` takes this for a store that went back.

**Fix:** none yet. Untried: answer `unavailable` while `AwaitsEveryRelay()`.

**Test:** none yet.

**Cost:** none.

**What failed:** nothing else was tried.
