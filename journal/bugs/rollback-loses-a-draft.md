# A rollback to 0.7 after two crashes loses the running lessons' reports

**State.** Open.

**Found by.** A model tester, on the real programs.

**How it showed.** All three nodes were killed in a lesson, and started again as 0.7. The report had no members, and `missing` named the loss. Started again as this release, they kept it.

**Cause.** 0.7 opens a draft with the store's key, and this release writes it with [a fixed one](../drafts-are-held.md). A relay that stops by SIGTERM leaves no draft, and one crash is covered by its partner.

**Why it is open.** Writing with the store's key brings back [the loss in a rebuild](rebuild-loses-reports.md). Each frame could be written under both keys, but 0.7 stops at the first frame that it cannot open, so that takes a second file. It was not built. Start a crashed node once as this release before you roll it back.

**Test.** `TestVersion07CanOpenADraft` is expected to fail.
