# A member list that was written back undid mutes, admissions and removals

**State.** Partly fixed. Open for a list that has neither versions nor all the fields of a read, which is taken as meant, since it is the documented way to set the members.

**Found by.** Model-run outside tests of permissions. The manual had warned of it.

**How it showed.** A backend read the members, a tutor muted one and removed another, and the backend wrote its list back with a newcomer. Both changes were undone.

**Cause.** Nothing in the list said when it was read.

**Fix.** Each member that is read has a `version`, with digests of the list, of that member and of their permissions. A write gets `stale` if it would change one of those that has changed since. Earlier Go clients drop the field. So an entry with all the other fields of a read may not undo a call on that member's path, while the room remembers that call.

**Test.** `TestMembersThatAreWrittenBackUndoNothing` in `internal/control/api`.
`TestABareListFromAnEarlierReadUndoesNoRemoval` in `internal/control/api` is expected to fail.

**Cost.** A backend that reads, edits and writes must read again after `stale`. It needs cluster version 3.

**What failed.** One digest of everything was rejected: it would refuse a list whose permissions were taken out, as the manual advised, after any mute.
