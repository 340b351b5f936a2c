# A read of attendance gets 500 while the room is deleted

**State:** open.

**Found by:** a model tester of the core, at a952c4fe.

**How it showed:** 16 and 10 answers, for ten deletions each, said that a stored record cannot be read.

**To repeat it:** give a room two lessons. Read its attendance in a loop, and delete it. With no deletion, no read fails.

**Cause:** `attendance` in `internal/control/api/attendance.go` reads the earlier lessons at a later revision than the record.
