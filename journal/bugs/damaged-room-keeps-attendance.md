# Deleting a damaged room leaves its attendance in the store

**State.** Open.

**Found by.** A model tester of the operator's tools, at a952c4fe.

**How it showed.** All four pages of attendance were still stored 65 s after the deletion. 2 of 2 runs. It was seen again at 0c340462.

**To repeat it.** On an external etcd, hold five lessons in one room, and wait until it has no owner. Flip a bit in its record. Run `rooms delete`, and list `brightrelay/attendance/`.

**Cause.** `CloseUnreadable` in `internal/store/unreadable.go` puts a record with no pages in its place, so `trackDeletion` drops none.
