# After a suspend, a node took late calls and sent old packets

**State:** fixed for a suspend that Linux counts. No real machine was suspended: the tests move the clocks.

**Found by:** a model-run outside test of ce391a4.

**How it showed:** a node that woke accepted a call whose deadline had passed, and sent what it held for rooms that it had lost.

**Cause:** the monotonic clock stands still in a suspend. Peers' times were carried forward on it, and outvoted the node's own right clock. Packets' ages went by it too.

**Fix:** when the node's clock jumps forward, deadlines are judged by the later of the two times, until a peer answers a ping from after the jump. If that one has jumped too, all readings are carried forward (`wallclock.Clock.Latest`). The packet path and the fast path go by the boot clock, so a suspend is a pause like any other (`internal/dataplane/udp/clock.go`).

**Test:** `TestAJumpOfTheOwnClockCountsForDeadlinesUntilAPeerHasExplainedIt` and `TestTheClockCountsASuspendAndNoStepOfTheWallClock`.

**Cost:** `udp.Now` reads two clocks in place of one. A node whose clock is set forward refuses calls with a deadline until its next pong, about 0.1 s.

**What failed:** nothing that was built. Taking every forward step of the wall clock for a suspend would end all sessions when a clock is set. A call that was already on its way to the store when the machine slept still lands, and a hypervisor's pause that no clock of the guest shows cannot be seen.
