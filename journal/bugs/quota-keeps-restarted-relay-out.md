# At the store's quota, a restarted relay could not return

**State:** fixed.

**Found by:** [a model tester](../testers-of-2ed203ca-core.md), in 2 runs of 2.

**How it showed:** with 8 GiB in use, a relay that was no store member was stopped with SIGTERM. It had not joined 45 s after its start. A rolling restart would have taken out each such relay.

**Cause:** a clean stop deletes the relay's record, and the quota refused to create any record.

**Fix:** relays' records are exempt, since there are only as many as machines.

**Test:** `TestTheQuotaRefusesARoomButLetsARelayRegister` in `internal/store/member`. The tester's run with 8 GiB was not repeated.

**Cost:** none. An external etcd has its own quota, which refuses every write.
