# A lost disk's reports are not copied while a relay keeps restarting

**State.** Fixed.

**Found by.** A model tester, at 2ed203ca, on real processes: [its report](../testers-of-2ed203ca-operator.md).

**How it showed.** A member got an empty disk while another relay restarted every 40 s. After 200 s a report was still on one disk.

**Cause.** Every change of the living relays put the repair off by a minute, with no bound.

**Fix.** The repair is due a minute after the first change, and again a minute after the last. It waits up to one more minute while a relay is down and a change is recent.

**Test.** `TestALostDisksReportsAreCopiedWhileAnotherRelayKeepsRestarting`.

**Cost.** During a long rolling restart, each relay offers its files once a minute, and some may get a third copy.
