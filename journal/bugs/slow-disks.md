# Resuming misses 3 s when the leader of a store on very slow disks is lost

**State:** open.

**Found by:** the project itself, and a model-run outside test of resuming made it repeat.

**How it showed:** each sync took 0.6 s more, and the leader's node was paused. Sound was back after 5.3 to 6.5 s (3 of 3 runs), against 0.4 s on fast disks.

**Cause:** a room changes hands only through the store. After the verdict, at 0.3 s, come four syncs in a row at the least: the candidate's vote, the voter's, the new leader's first entry and the takeover. That is 2.7 s before any packet moves, and each also waits behind any other sync of that disk.

**Fix:** none, and none was built this time. The syncs cannot go: a vote or a takeover that is not on disk can be lost in a power cut, and a lost takeover lets a change be acknowledged without its real owner.

**Test:** `TestLessonsResumeInTimeWhenTheLeaderOfAStoreOnFailingDisksIsPaused` in `internal/control/cluster/sim`, which is expected to fail.

**Cost:** none.

**What failed:** [takeovers that do not wait for the store](../claims.md) were the real attempt. They resumed in 0.4 s on slow disks, and let a relay act against an acknowledged change, so they were taken out. [The early election](../early-election.md) took out the waits that are not syncs.
