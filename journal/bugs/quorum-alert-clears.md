# `StoreHasNoQuorum` cleared when all members had died

**State.** Fixed.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** In a real Prometheus, the critical alert ended as the last member went.

**Cause.** A dead member reports nothing, and the maximum of nothing is not zero.

**Fix.** The alert also fires when the metric is absent, and has been there within a day. The same reading showed that `ClusterNearlyFull` counted the space of drained relays, which it now leaves out.

**Test.** `make alerts`, which plays `deploy/alerts_test.yaml` in `promtool`.

**Cost.** After a move to an external etcd, the alert fires for a day. After a day with every member dead it clears, and `RelayDown` and `StoreUnreachable` remain.
