# An erasure was done while a dead member's disk had the report and its key

**State.** Fixed.

**Found by.** A model tester, on the real programs of f56a07b1.

**How it showed.** One of three nodes was killed in a lesson, and the room was erased. A small program read the key from that node's store, and with it the child's name from its draft.

**Cause.** A draft made its disk no holder, since each erasure deletes the key. A stopped member never applies that deletion.

**Fix.** A disk is a holder while it has a draft, and confirms a job once the draft has been written without what that takes. See [the design](../drafts-are-held.md).

**Test.** `TestAnErasureWaitsForADraft`, and the model of reports' holders. It replaces the test that asserted the design with the key.

**Cost.** A relay with a `data-dir` that dies in a lesson holds erasures `pending` until it is back or forgotten. The erasure of a room whose report is unwritten takes up to a second longer.
