# One visit of 8 s was never billed

**State:** open.

**Found by:** a model tester, in [the last check](../last-check-of-the-promises.md), on nodes that had lost over half of their CPU.

**How it showed:** a member gave up a join, joined again slowly, and stayed for 8 s. No bill had that visit. No fault had been made.

**Cause:** not traced.

**Fix:** none.

**Test:** none. It did not repeat in 16 tries.
