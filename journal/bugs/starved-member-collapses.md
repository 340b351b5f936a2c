# An embedded member with too little CPU to refuse still collapses

**State.** Open.

**Found by.** The project's own benchmark, after [the fix for overload](overload-collapses-store.md).

**How it showed.** With three members on one slow core, 4,000 joins a second stored 1,770 of 60,000. ce391a4 stored 18.

**Cause.** Calls queue before the member can count and refuse them, and a node lowers its limit only on a refusal.

**Fix.** None. Give the members more CPU.

**Test.** `TestAMemberThatIsTooSlowToRefuseStillDoesItsShareUnderOverload` in `internal/store` is expected to fail.

**Cost.** None.

**What failed.** Nothing was built. [The window for an external etcd](external-etcd-collapses.md) should cover it, but slow disks and elections narrow that too,
and the tests of those faults have not been run with it.
