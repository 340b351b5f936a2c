# A disk that freezes under a running node is not compared

**State:** open. 4f52032 has it too.

**Found by:** a model-run outside test of the fix for a cold start beside a disk that takes no writes.

**How it showed:** one disk of three was frozen while its node ran, and another node was then restarted. The store was down until the thaw (6 of 6; 0 of 2 with a read-only disk). A restart of the frozen node failed with `address already in use`.

**Cause:** the member's process hangs in a write, and cannot end when it is killed. `runChild` in `internal/store/member/member.go` waits for its end, so none that only reads is started. It also keeps the listening socket.

**Fix:** none. Untried: start the reader without waiting. A hung write may still land after the disk was compared.

**Test:** none.

**Cost:** none.

**What failed:** nothing was tried.
