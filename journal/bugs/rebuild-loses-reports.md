# A rebuild lost the running lessons' reports

**State.** Fixed.

**Found by.** A model tester, on the real programs of f56a07b1.

**How it showed.** All nodes lost power, and two disks were lost. After the rebuild the lesson's report was empty, though the surviving disk had its draft.

**Cause.** The draft's key was in the store, and in no backup. Any erasure also deleted it, and with it every dead relay's draft.

**Fix.** A draft needs no key from the store. See [the design](../drafts-are-held.md).

**Test.** `TestADraftOutlastsTheStore`, `TestADraftOutlastsAnotherRoomsErasure` and `TestTheDraftOfVersion07IsRecovered`.

**Cost.** At first, [a rollback to 0.7 straight after a crash did not read the draft](rollback-loses-a-draft.md).
