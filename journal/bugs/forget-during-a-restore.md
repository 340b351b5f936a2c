# A relay that was forgotten during a restore was awaited again

**State:** fixed. [One rule for all waits](../ending-a-wait.md) has since replaced the patch below.

**Found by:** a model-run outside test of 5cfdcbc.

**How it showed:** `relays forget` exited 0 while `restore` ran. The rooms of later pages listed the relay again, and changes to them stayed `pending` (2 of 2).

**Cause:** a page of rooms did not say which backup it was of, so a node could not tell a forgotten relay from one that it had never known.

**Fix:** every page [carries the origin](old-command-drops-origin.md), and the store remembers which of that backup's relays it has awaited or had as its own. After a page is stored, the node takes those that
are neither awaited nor registered off its rooms. `Forget` ends the wait first and lists the relay's rooms afterwards, so a page that is stored at the same moment is mended by one of the two.

**Test:** the first went with its patch. [The present rule](../ending-a-wait.md) has `TestOnlyTheOperatorEndsTheWaitOfARestore` in `internal/node`. No test forces the two to overlap.

**Cost:** up to four more reads for a page, and a second write for a room that listed a forgotten relay.

**What failed:** the first fix also took registered relays off, so a restore over the pending deletion of an unreadable room ended that wait. `TestARestoreOverAPendingDeletionStillWaitsForARegisteredRelay` in `internal/control/api` covers that.
And on paper, never listing a relay that the origin names. A node of 4f52032 waits only for those that a room lists.
