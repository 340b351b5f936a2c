# A late heartbeat made a sound store seem to have gone back

**State:** fixed.

**Found by:** a model that reviewed the code. A model tester showed it on real processes of f56a07b1, in 4 of 4 runs.

**How it showed:** one relay's path to a member of the store had a queue of 8 s. After its restart it noted a rollback, and 30 s of a lesson waited for an unrelated relay that was down. If the room was deleted meanwhile, they were never billed.

**Cause:** a heartbeat was a plain put, and calls are hedged. The late copy set it back by 2 to 4 s.

**Fix:** the put holds only if the key is still at the revision that was read. In the tester's case the heartbeat no longer moves, and all 43 s are billed at the relay's return.

**Cost:** no write. Each heartbeat reads the others first.

**Test:** `TestALateCopyOfAHeartbeatReplacesNoLaterOne` in `internal/store`.
