# Trying a TURN that cannot be reached costs seconds of silence

**State:** open.

**Found by:** [a model tester](../choosing-a-transport.md#what-a-model-tester-found).

**How it showed:** where UDP was poor, and TURN was offered but unreachable, the lesson was silent for 2.5 to 2.8 s (3 of 3).

**Cause:** the SDK gives up UDP before TURN has connected.

**Fix:** none. Keeping UDP until then has not been tried.

**Test:** `web/test/transport.test.js`: "trying a TURN that cannot be reached costs no silence" is expected to fail.
