# Damage on a running member lay unseen until a second disk failed

**State.** Fixed.

**Found by.** The project's own audit, and then a model-run outside test of the store.

**How it showed.** A bad record that no call read was still there after 100 s. One lost disk then stopped the store.

**Cause.** Only a start checked the whole disk.

**Fix.** A running member checks its log and a copy of its database each minute, and when another member refuses its copy. It rests 100 times as long as a check
took, and skips one for which it has no space. Each compaction also reads old records through the guard.

**Test.** `TestARunningMemberFindsDamageThatNoCallReads`.

**Cost.** Three members and `BenchmarkStore` shared four cores of a busy virtual machine, with 150,000 rooms (455 MB) and 100 joins a second, one run each. A
check took 3.7 to 6.6 s, so such a store is checked every 6 to 11 minutes. A join's median and p99 were 8.5 and 39 ms, and 8.8 and 33 ms on ce391a4. The checks
fell in the fill and the first seconds of those joins.

A restarted member was ready after 19.8 to 20.5 s, and after 8.5 to 10.4 s on ce391a4. That is the joint cost of the stricter checker, the reading of the log's
end, and the second build of etcd's index.

**What failed.** The checker cannot read the live file, since bbolt reuses pages under a reader that it does not know of.
