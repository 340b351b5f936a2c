# A member list that was written back undid mutes, admissions and removals

**State.** Partly fixed. Open for a list of only IDs, names and roles, after a removal with the API key. A backend that removes someone and lists them again, to revoke their tokens, sends the same calls, and the manual promises that they work.

**Found by.** Model-run outside tests of permissions. The manual had warned of it.

**How it showed.** A backend read the members, a tutor muted one and removed another, and the backend wrote its list back with a newcomer. Both changes were undone.

**Cause.** Nothing in the list said when it was read.

**Fix.** Each member that is read has a `version`, with digests of the list, of that member and of their permissions. A write gets `stale` if it would change one of those that has changed since.
For five minutes, no list without versions may add someone whom a tutor has removed, since no backend is told of that.
Earlier Go clients drop the version. So for that time, an entry with all the other fields of a read may not reverse any call on that member's path.

**Test.** `TestMembersThatAreWrittenBackUndoNothing` in `internal/control/api`.
`TestABareListFromAnEarlierReadUndoesNoRemoval`, whose last part is expected to fail, and `TestAListWithoutVersionsMayChangeWhatNoRecentCallHas` are beside it.

**Cost.** A backend that reads, edits and writes must read again after `stale`. It needs cluster version 3.

**What failed.** One digest of everything was rejected: it would refuse a list whose permissions were taken out, as the manual advised, after any mute.
The first rule for earlier Go clients refused any change of permissions after any call on that member, so such a program could not add someone and then admit them by a list. A model tester saw that by reading. The room now remembers what each call changed.
Refusing a bare list after every removal was tried. It refused the revoking of tokens in `TestEveryWayOfRemovalVoidsAToken`, and no retry could help.

**How it ended.** What stays open is now [an assumption](../assumptions.md#a-list-of-members-with-no-versions) of the promises, and no longer a known issue.
