# Past its limit an external etcd collapsed

**State.** Fixed.

**Found by.** The model that fixed [the embedded store's collapse](overload-collapses-store.md), as a gap in that fix.

**How it showed.** etcd 3.4 on one core, with 20 nodes' stores that offered 8,000 changes a second for 10 s, stored 1,578 of 80,020.

**Cause.** It refuses nothing, so each node kept 128 changes there, sent each again after 1 s, and gave it up after 2.5 s. etcd did all that work in vain.

**Fix.** With an external etcd, a node starts with 8 changes at a time (`internal/store/window.go`). The number doubles while answers take under 0.25 s, halves while they take over 0.67 s,
and drops to 2 at a timeout. The rest wait at the node. The same run stored 20,435. At 500 a second neither failed any (one run each).

**Test.** `TestAStoreThatRefusesNothingStillDoesItsShareUnderOverload`, in which the count went from 0 to 62 changes.

**Cost.** A first burst takes up to four more round trips. If every change takes [over 0.5 s](slow-external-etcd.md), as on very slow disks, the number does not grow past 8.

**What failed.** Narrowing only after a timeout came too late: the queue that had built up took over 20 s to clear. Starting at 8, and adding one place for each slow round trip,
crept up to where calls are sent twice, and stored 0 to 2 of 60.
