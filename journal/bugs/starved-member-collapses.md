# An embedded member with too little CPU to refuse collapses

**State.** Fixed for a lasting overload. Open for the first 6 s of a sudden rush, in which almost nothing is stored.

**Found by.** The project's own benchmark, after [the fix for overload](overload-collapses-store.md), and a model-run outside test of a952c4fe.

**How it showed.** With three members on one slow core, 4,000 joins a second stored 1,770 of 60,000. ce391a4 stored 18.
Members that took over 200 new rooms a second took 45 when offered 1,200, and a dead relay's lessons resumed after up to 10.8 s.

**Cause.** Calls queue before the member can count and refuse them, and a node lowers its limit only on a refusal. Each change that had waited for 1 s was also sent again.

**Fix.** A node's window also narrows while changes take over 0.67 s, down to 8, and over 1 s down to 2. A change is sent again only once it is three times later than answers now are.

**Test.** `TestStarvedMembersKeepStoringThroughARushAndHaveTimeForATakeover`, `TestAMemberThatIsTooSlowToRefuseStillDoesItsShareUnderOverload` and `TestSlowDisksAreNotTakenForARush`, in `internal/store`. `TestStarvedMembersKeepStoringFromTheStartOfARush` is expected to fail.

**Cost.** Disks that make most changes take over 0.67 s narrow the window too, so a crowd gets in more slowly on those.

**What failed.** [The window for an external etcd](external-etcd-collapses.md) was switched on for embedded members too, and taken out again. It eases the collapse, but slow disks narrow it as well, and those are the more ordinary fault.
These are joins stored in `BenchmarkStore`, one run each:

| | Offered | Without the window | With it |
| --- | --- | --- | --- |
| Three members and 40 relays on one core, 1,000 a second | 10,000 | 2,725 | 7,682 |
| The same, 4,000 a second | 40,000 | 687 | 5,631 |
| Three relays, 90 a second, and every `fdatasync` delayed by 200 ms | 1,350 | 1,077 | 391 |

That window starts at 8, and grows only while changes take under 0.5 s. The present one starts wide, and narrows only past what such disks take.
Narrowing alone stored nothing in the test of one slow member: the copies of the first second's changes kept it busy for the rest.

**What is left.** A window narrows only once slow changes end. So members that took 121 rooms a second took almost none in the first 6 s of a sudden 500, and about 160 a second from then on. A takeover in those seconds would wait too.
Next, admit no more while the oldest change in progress is already slow.
