# An upgraded standby refused every mirror call of release 0.7

**State:** fixed before it was released.

**Found by:** a model tester, in 5 of 5 rolling upgrades.

**How it showed:** no room of an old relay had a ready standby on a new one. The last old node's SIGTERM took 3.9 s, from 0.7 s.

**Cause:** the standby wanted each call to name its room's life, which release 0.7 does not.

**Fix:** a call with no life is taken, and its evidence counts from the start of the standby's.

**Cost:** none.

**Tests:** `TestEvidenceOfRelease07CountsFromALifesStart` in `internal/store/room`.
