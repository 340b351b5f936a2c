# A read of attendance during a deletion reports damage

**State.** Open.

**Found by.** A model tester of the operator's tools, at a952c4fe.

**How it showed.** About one read for each deletion got 500, "a stored record cannot be read". 3 of 3 runs. It was seen again at 0c340462.

**To repeat it.** Hold two lessons in a room. Read its attendance in a loop at three nodes, and delete the room.

**Cause.** `attendance` in `internal/control/api/attendance.go` reads the pages at a later revision than the room.
