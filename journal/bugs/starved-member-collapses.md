# An embedded member with too little CPU to refuse collapses

**State.** Fixed.

**Found by.** The project's own benchmark, after [the fix for overload](overload-collapses-store.md), and a model-run outside test of a952c4fe.

**How it showed.** With three members on one slow core, 4,000 joins a second stored 1,770 of 60,000. ce391a4 stored 18.
Members that took over 200 new rooms a second took 45 when offered 1,200, and a dead relay's lessons resumed after up to 10.8 s.

**Cause.** Calls queue before the member can count and refuse them, and a node lowers its limit only on a refusal. Each change that had waited for 1 s was also sent again.

**Fix.** A node's window also narrows while changes take over 0.67 s, down to 8, and over 1 s down to 2. A change is sent again only once it is three times later than answers now are.
The first change that takes over 125 ms, within a second of one that did not, cuts the window to the places in use.

**Test.** `TestStarvedMembersKeepStoringThroughARushAndHaveTimeForATakeover`, `TestAMemberThatIsTooSlowToRefuseStillDoesItsShareUnderOverload` and `TestSlowDisksAreNotTakenForARush`, in `internal/store`. `TestStarvedMembersKeepStoringFromTheStartOfARush` has the first seconds.

**Cost.** Disks that make most changes take over 0.67 s narrow the window too, so a crowd gets in more slowly on those. After one slow change, a window takes up to four round trips to open fully.

**What failed.** [The window for an external etcd](external-etcd-collapses.md) was switched on for embedded members too, and taken out again. It eases the collapse, but slow disks narrow it as well, and those are the more ordinary fault.
These are joins stored in `BenchmarkStore`, one run each:

| | Offered | Without the window | With it |
| --- | --- | --- | --- |
| Three members and 40 relays on one core, 1,000 a second | 10,000 | 2,725 | 7,682 |
| The same, 4,000 a second | 40,000 | 687 | 5,631 |
| Three relays, 90 a second, and every `fdatasync` delayed by 200 ms | 1,350 | 1,077 | 391 |

That window starts at 8, and grows only while changes take under 0.5 s. The present one starts wide, and narrows only past what such disks take.
Narrowing alone stored nothing in the test of one slow member: the copies of the first second's changes kept it busy for the rest.
At first a window narrowed only once slow changes ended. Members that took 121 rooms a second then took almost none in the first 6 s of a sudden 500.
The plan was to admit no more while the oldest change in progress is slow. On paper that is too late: at six times the load, 4 s of work are queued when the oldest has waited 0.67 s.
