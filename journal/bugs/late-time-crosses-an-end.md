# A cut-off relay's time is billed in the lesson after an end

**State:** fixed.

**Found by:** the [model of bills](../model-of-bills.md), in about 1 of 1,000 seeds. A tester (a model) tried it in 8 rooms on real processes, which did not show it.

**How it showed:** a relay was cut off with its class, and the lesson was ended meanwhile. The class went on there for 7 s, and then joined the next lesson. That lesson was dated back to the cut, and its first visits had those seconds and the gap after them. No second came twice.
The relay's samples of that time name the lesson before, so the report and the bill disagree. Two more seeds of 1,000 had only that disagreement, after crashes, and were not traced.

**Cause:** by reading, `Observe` takes a span whatever its `Term`, and bridges the gap to the next.

**Fix:** a span of an earlier term begins no visit if it was running when its member's last visit was cut. `AddLate` judges it.

**Test:** `TestTimeFromBeforeAnEndIsNotBilledInTheNextLesson` in `internal/store/room`.
