# One damaged page of attendance keeps the sound ones out of a backup

**State.** Open at a952c4fe. It did not repeat at 0c340462.

**Found by.** A model tester of the operator's tools, at a952c4fe.

**How it showed.** `backup` failed, as it should. But its `.incomplete` file had only 2 of the 8 sound visits. 3 of 3 runs. One run at 0c340462 had all 8.

**To repeat it.** On an external etcd, hold five lessons of two in one room. Flip a bit in the first lesson's key under `brightrelay/attendance/`. Back up, delete the room, and restore.

**Cause.** `EarlierStays` in `internal/store/attendance.go` returned nothing at the first bad page. Since 92412948 it returns the sound ones.
