# A resend can leave after its age limit

**State:** open.

**Found by:** a model-run outside test of the packet path, and [the runs on many machines](../two-late-resends.md).

**How it showed:** against a limit of 400 ms, resends left 430 ms old behind a full queue of the device, and 497 ms old when writes to TURN were held for 120 ms. TCP repeated one at 790 ms.
In two runs with a zone lost, 831 and 46,598 [arrived too old](../whole-peak.md), and no capture showed when those had left.

**Cause:** [the deadline filter](../deadline-filter.md) runs before the device's queue, needs a privilege, and does not see TCP. Without it, time can pass between the last look at the clock and the system call. TCP cannot take back what it was given.

**Fix:** none. [No margin bounds a queue](../two-late-resends.md#why-the-queue-is-an-assumption).

**Test:** `TestNoResendLeavesLateFromADevicesQueue` and `TestNoResendLeavesLateWithoutTheFilter` in `internal/dataplane/udp`, and `TestAResendThatIsHeldUpInItsWriteIsNotSent` in `internal/dataplane/turn`, are expected to fail. None plays TCP's repeats.
