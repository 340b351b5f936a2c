# The `backup --from-disk` of 0.6 drops erasures, and exits 0

**State.** Open.

**Found by.** The author of the holders, by reading. A model tester then showed it on the real programs.

**How it showed.** An erasure waited for a dead relay. The store was rebuilt from a file that 0.6's command had read from a member's disk. The erasure answered 404, and the report named the child again once that relay was back.

**Cause.** That command reads only the keys that it knows, and no node takes part. Its file has version 1, like any other of that release.

**Why it is open.** The file has no trace of what was left out. A record on the disk that 0.6 cannot read would make it fail, but must not trouble 0.7. Nobody has looked for one.

**Test.** `TestWhatVersion06SalvagedOfALaterStoreIsRefused` is expected to fail.
