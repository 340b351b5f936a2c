# A pause of half a second let a given-up change undo a later one

**State.** Fixed for pauses and stalls. A cut that is too short to end the connection is [open](call-held-before-its-connection.md).

**Found by.** The project's own trial, and then a model-run outside test of the store and the API.

**How it showed.** A budget with no deadline lay in a paused node's socket for 0.5 s. Another was acknowledged meanwhile, and 10 of 10 were undone.

**Cause.** Only additions were compared with what had happened since they were sent.

**Fix.** A room remembers its last 16 calls, with their dates and the part that each changed. A call with no deadline is refused if one that is dated 50 ms or more after it has changed the same part.

**Test.** `TestAChangeThatWasOvertakenInAShortPauseUndoesNothing` and `TestALaterChangeOfAnotherPartRefusesNothing`.

**Cost.** About 80 bytes in the record for each recent call. Older nodes write the field back. A sound call that is overtaken by a rival gets one `unavailable`.

**What failed.** Two simpler rules were weighed and dropped. Dating every field by the connection's last answer, as additions are, refuses a removal in plain use: add a pupil, then remove them over another idle connection of the pool. One date for the whole room refuses eight additions that are sent together. The note is the call's own date and not the time of its write, for the same reason.
