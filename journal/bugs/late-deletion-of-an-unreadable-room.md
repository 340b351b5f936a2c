# A late deletion closed a room whose record could not be read

**State.** Fixed, where a relay holds a sound copy of the record. Otherwise nothing shows which calls the room has had.

**Found by.** The project's own reading.

**How it showed.** A deletion lay at a paused node while the room was made, placed and damaged. It was answered `unavailable` as overtaken, and had closed the room all the same.

**Cause.** The unreadable record was replaced with a closed one before the call was checked for lateness.

**Fix.** `CloseUnreadable` first checks the call against the recent calls in the copy from which it builds that record.

**Test.** `TestAnOvertakenDeletionLeavesAnUnreadableRoomAlone` in `internal/control/api`.

**Cost.** None.

**What failed.** Nothing.
