# A held call with no deadline undoes a later change

**State.** Fixed for a held call that would undo a removal of the last hour, and for tries that were held together. Open if two held calls that add the member arrive over half a second apart, and for every other change, such as one that lifts a mute or makes a deleted room again.
The API clients, a tutor's controls and the commands always send a deadline, which rules out all of those.

**Found by.** Model-run outside tests.

**How it showed.** A call that a proxy or the caller's kernel held before its connection was made landed as a new one, and lifted a mute or added a removed member. It revived no token.

**Cause.** The node gets the same bytes, at the same time, as from [a new call](../assumptions.md#a-call-with-no-answer-and-no-deadline). So any rule that refuses the held call refuses the new one too.

**Fix.** Both are refused, as `unavailable`, and only a caller who is still there repeats it. A room remembers for an hour who was removed.
A call with no deadline adds them only if such a call has been refused since. The refusal is answered a second late, so tries that arrive together cannot pass for each other's repeats, and the caller need not wait before its own.

**Test.** `TestAHeldCallWithNoDeadlineUndoesNoRemoval`, `TestOnePlainCallLiftsARestriction` and `TestOnlyATryThatCanHaveFollowedTheRefusalIsItsRepeat` in `internal/control/api`.
`TestTwoHeldTriesThatArriveSecondsApartUndoNoRemoval` and `TestAHeldCallWithNoDeadlineUndoesNoMute` beside them are expected to fail.

**Cost.** Such a call takes a second and one more try. The manual has always said to retry `unavailable`, but a script that calls only once must now retry or send a deadline.

**What failed.** An earlier attempt refused once with no delay, so a stalled proxy's second try passed. It was taken out, because it also refuses fresh calls. That cost is now accepted for a removed member, where release 0.5 already refused some fresh calls.

The rule at first also covered mutes, the waiting room, roles, `closes` and `needs_tutor`. A model tester ran the released manual's `curl` lines against it, and the one that admits a student got 503. So did every plain unmute.
A program that did retry lost a second for each. That harmed plain use to guard against a rare fault, so it was taken out, and a held call can lift a mute again.
The repeat also had to be the same bytes, within a minute. A retry after 61 s was refused again, and so were four of four whose body had a fresh time in it. The refusal is now noted with the member.

Two rules would close the rest, since the repeat would bear something from the node. One is to require a deadline. The other is a redirect to a path that has one, which `fetch` and Go follow, and `curl` and Python's `http.client` do not.
Either stops for good programs that follow the released manual, which promises that a plain repeat is accepted. While that promise stands, a repeat and a second held try are the same bytes.

**How it ended.** What stays open is now [an assumption](../assumptions.md#a-call-with-no-answer-and-no-deadline) of the promises, and no longer a known issue.
