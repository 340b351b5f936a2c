# A held call with no deadline undoes a later change

**State.** Fixed for a held call that would lift a restriction of the last hour, and for tries that were held together. Open if two held tries of one call arrive from half a second to a minute apart, and for calls that lift nothing, such as a budget or a removal, or that make a deleted room again.
The API clients, a tutor's controls and the commands always send a deadline, which rules out all of those.

**Found by.** Model-run outside tests.

**How it showed.** A call that a proxy or the caller's kernel held before its connection was made landed as a new one, and lifted a mute or added a removed member. It revived no token.

**Cause.** The node gets the same bytes, at the same time, as from [a new call](../assumptions.md#a-call-with-no-answer-and-no-deadline). So any rule that refuses the held call refuses the new one too.

**Fix.** Both are refused, as `unavailable`, and only a caller who is still there repeats it. A room remembers for an hour who was removed, muted, demoted or sent to wait, and whether it was closed sooner or came to need a tutor.
A call with no deadline lifts one of those only as the repeat of a call that was refused since. The refusal is answered a second late, so tries that arrive together cannot pass for each other's repeats, and the caller need not wait before its own.

**Test.** `TestAHeldCallWithNoDeadlineLiftsNoRestriction` and `TestOnlyATryThatCanHaveFollowedTheRefusalIsItsRepeat` in `internal/control/api`.
`TestTwoHeldTriesThatArriveSecondsApartLiftNoRestriction` beside them is expected to fail.

**Cost.** Such a call takes a second and one more try. The manual has always said to retry `unavailable`, but a script that calls only once must now retry or send a deadline.

**What failed.** An earlier attempt refused once with no delay, so a stalled proxy's second try passed. It was taken out, because it also refuses fresh calls. That cost is now accepted.

Two rules would close the rest, since the repeat would bear something from the node. One is to require a deadline. The other is a redirect to a path that has one, which `fetch` and Go follow, and `curl` and Python's `http.client` do not.
Either stops for good programs that follow the released manual, which promises that a plain repeat is accepted. While that promise stands, a repeat and a second held try are the same bytes.
