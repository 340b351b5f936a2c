# An erasure succeeded while a stopped recorder's spool kept the lesson

**State.** Fixed.

**Found by.** A model tester, at 7312fad7, on real processes: [its report](../testers-of-7312fad7-operator.md).

**How it showed.** A lesson was spooled while the archive was away. The recorder was stopped, the archive returned, and `recordings erase` exited 0. The spool kept all 16 files.

**Cause.** An erasure only left a note in the archive, which a spool reads when it uploads. The relays knew of the spool, and nothing asked them.

**Fix.** After it has erased, the command asks a node which recorders have unstored takes of the room. It waits for `--wait`, and then fails with their names.
At first it did not ask if the store listed no archive, which it took for an earlier release. A model tester showed that with a recorder whose archive had been read-only from the start.

**Test.** Three tests of the wait by a timer, one of them expected to fail, gave way to those named below.

**Cost.** After a spool is deleted by hand, the command goes on failing until the relays forget it. While a bucket took 1.3 s for each file, it also failed for a lesson that was being recorded, until that ended.

**What stays open.** The command asks one node. A [model tester](../testers-of-fixes-volumes-and-spools.md) kept one of three down while a recorder spooled and stopped. `erase` then failed at another node, but exited 0 at that one, and the spool kept 25 files.
A fix left to try is to ask every relay. It was not tried, and has a cost: a relay that missed the spool's upload would then fail every erasure of that room for 15 minutes.

**How it ended.** The store lists each spool as a holder, for which [a job](../erasures.md) waits with no timer. The tests are `TestAnErasureWaitsForAKilledRecordersSpool` in `internal/egress/recording` and `TestEraseWaitsForASpoolThatOnlyTheStoreKnows` in `cmd/brightrelay`.
