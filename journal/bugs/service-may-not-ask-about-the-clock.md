# Under systemd, a lone node never sees its time service

**State.** Fixed.

**Found by.** A model tester of [the fix that it defeats](lone-node-keeps-too-long.md), by reading: [its report](../testers-of-fixes-trials-and-clocks.md).

**How it showed.** `systemd-analyze syscall-filter` lists `adjtimex` under `@clock`, which the unit's `@system-service` lacks. The node's call would get `EPERM`. So it would keep recordings and reports too long after each boot, though it ran NTP. No node was run under systemd.

**Cause.** The fix added a system call, and the unit allows only those that it lists.

**Fix.** `deploy/brightrelay.service` allows `adjtimex`. The node still cannot set the clock, since it lacks `CAP_SYS_TIME`.

**Test.** `TestTheServiceMayAskWhetherATimeServiceKeepsTheClock`.

**Cost.** The unit must be installed again.
