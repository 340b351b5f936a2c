# The answer to a change of a member undid a mute when it was written back

**State.** Fixed.

**Found by.** A model tester, on three nodes.

**How it showed.** A backend kept the member that its `PUT` returned. After a mute it sent that member with a new name, got 200, and the mute was gone.

**Cause.** Only the members of a whole room had a [version](stale-list-undoes-a-change.md).

**Fix.** The answers to `PUT` and `PATCH` of a member have one too. It covers that member alone.

**Test.** `TestTheAnswerToAChangeUndoesNoMuteWhenItIsWrittenBack` in `internal/control/api`.

**Cost.** A backend that writes one answer back twice, with different edits, gets `stale` the second time.

**What failed.** A digest of the whole list was rejected: a list made of the answers to several additions would always be stale.
