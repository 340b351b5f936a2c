# Some checks can miss a fault, or report a false one

**State:** open.

**Found by:** a model, in [the final check](../final-check.md) of version 0.5.

**How it showed:** the audit counts a skipped number as 1,500 bytes of media, compares no RTX of a stream that was never offered, and asks for no event from before a rebuild. It failed two rounds of 100 for a message that only a member's new device got, and nine were inconclusive.
A spoiled build passed bench's `identical`, and [another](../permissions.md) passed the audit's `muted` and `waiting`. [Three rules for falling links](../swinging-links.md#still-missed) have no test that fails without them.

**Cause:** the audit sees only what its clients get, and judges messages by device. It stalls on a busy machine.

**Fix:** none.

**Test:** none that is expected to fail.

Nothing had checked the budget through a zone's fault. `TestTheBudgetHoldsThroughAZonesFault` in `internal/lab/bench` now pauses, cuts off and kills a zone of two relays. It found no fault, and failed a build whose new connections start with a full bucket.
