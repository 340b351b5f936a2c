# A cut-off relay's time is billed in the lesson after an end

**State:** open

**Found by:** the [model of bills](../model-of-bills.md), in about 1 of 1,000 seeds. Real processes have not shown it.

**How it showed:** a relay was cut off with its class, and the lesson was ended meanwhile. The class went on there for 7 s, and then joined the next lesson. That lesson was dated back to the cut, and its first visits had those seconds and the gap after them. No second came twice.
The relay's samples of that time name the lesson before, so the report and the bill disagree. Two more seeds of 1,000 had only that disagreement, after crashes, and were not traced.

**Cause:** by reading, `Observe` takes a span whatever its `Term`, and bridges the gap to the next.

**Fix:** none was tried. `Observe` could leave a span of an earlier term to `AddLate`.

**Test:** `TestTimeFromBeforeAnEndIsNotBilledInTheNextLesson` in `internal/store/room`, expected to fail.
