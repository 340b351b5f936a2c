# The tests' pause returned while the node still ran

**State.** Fixed. It was a fault of the test rig, and no test is known to have failed by it.

**Found by.** The project's own reading.

**How it showed.** Right after `Pause`, a thread of the node was still runnable, in 3 runs of 3. A node that a test took for paused could answer, or write to a disk that was being copied.

**Cause.** SIGSTOP stops a process only once one of its threads has been scheduled to take it.

**Fix.** `Pause` waits until `/proc` shows every thread as stopped, for up to a second. `Starve` does not, since that would change its shares.

**Test.** `TestNoThreadRunsOnceAPauseHasBegun` in `internal/lab/control`.

**Cost.** A pause is longer by the time that this takes.

**What failed.** Nothing.
