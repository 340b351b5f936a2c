# A relay that returned to a full cluster stayed empty

**State.** Fixed.

**Found by.** [The peak](../where-the-time-goes.md) on 40 machines, and a model that read its samples.

**How it showed.** Two relays had 88 and 94 people 30 and 43 s after their return, while the others had 2,400 and late frames. On `tools/rig/deep-queue`, a restarted relay had nobody after 50 s, beside queues of up to 11 s.

**Cause.** A relay takes only rooms that it stands by for. It lost those places while it was away, and no standby was changed for balance while any network was full. An owner behind a queue also held back the calls that show a standby warm. And relief was paced by the taker's own rooms.

**Fix.** [A relay with no strain may always become a standby,](../relief.md) and takes rooms at the owner's pace.

**Test.** `TestARelayThatReturnsToAFullClusterTakesItsShare` in `internal/control/cluster/sim`, and `relief_test.go` in `plan`.

**Cost.** An owner behind a queue repeats its calls to calm standbys. The returned relay can overshoot by a tenth, and then gives some back.
