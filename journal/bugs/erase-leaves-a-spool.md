# An erasure succeeded while a stopped recorder's spool kept the lesson

**State.** Fixed while the relays remember the spool. [They forget it](restart-forgets-a-dead-recorders-spool.md) after 15 minutes.

**Found by.** A model tester, at 7312fad7, on real processes: [its report](../testers-of-7312fad7-operator.md).

**How it showed.** A lesson was spooled while the archive was away. The recorder was stopped, the archive returned, and `recordings erase` exited 0. The spool kept all 16 files.

**Cause.** An erasure only left a note in the archive, which a spool reads when it uploads. The relays knew of the spool, and nothing asked them.

**Fix.** After it has erased, the command asks a node which recorders have unstored takes of the room. It waits for `--wait`, and then fails with their names.

**Test.** `TestEraseFailsWhileASpoolHasTheRoomsFiles`.

**Cost.** After a spool is deleted by hand, the command goes on failing until the relays forget it.
