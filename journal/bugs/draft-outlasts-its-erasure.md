# An erasure was done while a stray draft had the child

**State.** Fixed.

**Found by.** A model tester, on the real programs.

**How it showed.** A relay was killed while it wrote its draft anew, and left `.report-draft8282414632516985256` for good. Another crashed, and came back with `report-disk-mb: 0`. Both confirmed the room's erasure, and both files named the child.

**Cause.** Only the draft's own name counted, and only while the disk took reports. That did no harm while [each erasure deleted the draft's key](../drafts-are-held.md).

**Fix.** A disk holds a draft while it has one under either name, whatever its size limit. The next process removes the torn ones. With no room on the disk it recovers the draft, hands its parts on, and removes it.

**Test.** `TestADraftThatACrashLeftUnderItsTemporaryNameIsRemoved` and `TestADiskThatTakesNoMoreGivesUpItsDraft`.

**Cost.** A listing of the data directory at each check.
