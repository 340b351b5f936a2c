# An embedded member with too little CPU to refuse still collapses

**State.** Open.

**Found by.** The project's own benchmark, after [the fix for overload](overload-collapses-store.md).

**How it showed.** With three members on one slow core, 4,000 joins a second stored 1,770 of 60,000. ce391a4 stored 18.

**Cause.** Calls queue before the member can count and refuse them, and a node lowers its limit only on a refusal.

**Fix.** None. Give the members more CPU.

**Test.** `TestAMemberThatIsTooSlowToRefuseStillDoesItsShareUnderOverload` in `internal/store` is expected to fail.

**Cost.** None.

**What failed.** [The window for an external etcd](external-etcd-collapses.md) was switched on for embedded members too, and taken out again. It eases the collapse, but slow disks narrow it as well, and those are the more ordinary fault.
These are joins stored in `BenchmarkStore`, one run each:

| | Offered | Without the window | With it |
| --- | --- | --- | --- |
| Three members and 40 relays on one core, 1,000 a second | 10,000 | 2,725 | 7,682 |
| The same, 4,000 a second | 40,000 | 687 | 5,631 |
| Three relays, 90 a second, and every `fdatasync` delayed by 200 ms | 1,350 | 1,077 | 391 |

A change's time does not show whether it queued or waited for a disk. How fast a member answers a call that needs no disk might, and is untried.
