# Past its limit the store collapsed

**State.** Fixed, for [an external etcd](external-etcd-collapses.md) too. [A member with too little CPU to refuse](starved-member-collapses.md) was fixed later.

**Found by.** The project's own benchmark with 400 relays.

**How it showed.** At 2,000 joins a second, 26 to 50% failed, leaders resigned in turn, and rooms left sound relays.

**Cause.** Each node could have 128 changes in flight. They queued inside raft, where a call that was given up still cost its work, and where probes and
takeovers waited behind them.

**Fix.** A member lets 192 calls for joins and changes into etcd at once. A burst waits for up to 1 s, and a lasting excess is refused. A node sends a refused
call to each member once, and then lowers its own limit, which doubled back each second until [the window took that over](../store-limiters.md). Takeovers, probes and plain reads pass freely.

`BenchmarkStore` with 40 relays and 5,000 rooms, three members on two cores, 15 s, one run each: at 3,000 joins a second, 25,107 were stored and no leader
resigned. ce391a4 stored 4,630, and two resigned. At 1,000 a second neither failed any. It was not run with 400 relays.

**Test.** `TestAnExcessOfWritesIsRefusedAndDelaysNoTakeover`, `TestABurstOfWritesWaitsItsTurn`, `TestANodeHoldsBackItsOwnExcessUntilTheStoreRecovers`,
`TestAChangeThatEveryMemberRefusesAsTooManyIsNotSentAgain`.

**Cost.** Right at the limit it refuses what might have passed. With three members on one core and a median of 0.7 to 0.9 s, it refused 23% where ce391a4 failed
0.4%. The machine's speed varied threefold between runs.

**What failed.** Refusing only writes, and only at the members, stored 1,432 of 80,000 where ce391a4 stored 1,035: reads and refusals used up the CPU. With the
nodes' own limit that run stored 23,929.
