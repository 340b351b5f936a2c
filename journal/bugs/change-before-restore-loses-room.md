# A change just before a restore costs a room its members and rules

**State.** Open.

**Found by.** A model tester of the operator's tools, at a952c4fe.

**How it showed.** `restore` exited 0 with "kept 1". The room had no members and no attendance, and `needs_tutor` and `record` were off. 3 of 3 runs.
At 0c340462 `restore` fails and names a room that has attendance. One that has had no lesson yet is still lost with exit 0: 2 of 2 runs.

**To repeat it.** Back up a room with members and rules. Stop all nodes, move their stores away, and start them. Set the room's `closes` with `PUT`, as a running application would. Then restore.

**Cause.** The `PUT` creates an empty room. The restore keeps a room by its ID, though its `created` differs from the backup's. At 0c340462, `restore` in `internal/control/api/restore.go` names it only if it has bills.
