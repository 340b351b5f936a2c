# A rollback to 0.7 after two crashes lost the running lessons' reports

**State.** Fixed. No release had it.

**Found by.** A model tester, on the real programs.

**How it showed.** All three nodes were killed in a lesson, and started again as 0.7. The report had no members, and `missing` named the loss.

**Cause.** 0.7 opens a draft with the store's key. This release wrote it with [a fixed one](../drafts-are-held.md), so that it outlasts [a rebuild](rebuild-loses-reports.md).

**Fix.** A draft is sealed with the store's key again, and [carries that key itself](../drafts-are-held.md#a-draft-carries-its-key).

**Test.** `TestVersion07CanOpenADraft` and `TestADraftWithNoHeaderAndNoKeyIsRecovered`.

**Cost.** Each erasure has every relay read the key and write its draft anew, as in 0.7. That is held to a twentieth of a core, and only the erasure of a room in the draft waits for it.
