# A `switched` that came before its record was lost

**State:** fixed.

**Found by:** a model-run outside test of ownership and takeovers.

**How it showed:** after one kill, every change to a room stayed `pending` for good, though all clients had said `switched`. It took slow disks: 6 of about 60 kills with syncs of 100 to 150 ms.

**Cause:** a client can learn of a takeover from another node before the new owner has applied it. That relay cut the client's epoch down to its own record's, and a client says it only once.

**Fix:** a standby keeps the epoch that the client said. An owner still cuts it down, since its sessions serve no later epoch. The model was changed first, to let a client tell a standby, and stays safe.

**Test:** `TestASwitchedThatComesBeforeItsRecordCounts` in `internal/control/signal`.

**Cost:** none. A client could always say `leave` to a standby, so a liar gains nothing.

**What failed:** nothing.
