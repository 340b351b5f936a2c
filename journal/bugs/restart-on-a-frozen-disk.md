# A node cannot restart while its disk is frozen under its last member

**State:** open. 4f52032 and 1fc6ab4 have it too. No data is at risk.

**Found by:** a model-run outside test of the fix for a cold start beside a disk that takes no writes.

**How it showed:** a node was killed and started after its disk had frozen. It exited with `address already in use`. Until the thaw it counts as a node that is down, so a restart of a second one stops the store.

**Cause:** the last run's member hangs in a write, and no signal ends it. It keeps the listening socket and the directory's lock.

**Fix:** none. Left running, the node [shows its disk to the others](frozen-while-running.md). A restart of the machine ends the old member too.

**Test:** `TestANodeRestartsOnADiskThatFrozeUnderIt` in `internal/lab/control`, expected to fail.

**Cost:** none.

**What failed:** four ideas, on paper. A shared port (`SO_REUSEPORT`) gives the dead socket half of all connections, and lets two live nodes share an address.
A parent that shuts the socket down helps only if it noticed the hang before it was killed. And with either, the new node would have to take a held lock for that of a dead member, though a running node looks the same.
A parent could also keep the socket to itself, and hand each connection to its member. But a paused or starved parent would then cut off a sound member. And a relay writes its own files to that disk, so it can hang with its ports in the same way.
