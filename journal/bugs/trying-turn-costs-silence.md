# Trying a TURN that cannot be reached costs seconds of silence

**State:** fixed.

**Found by:** [a model tester](../choosing-a-transport.md#what-a-model-tester-found).

**How it showed:** where UDP was poor, and TURN was offered but unreachable, the lesson was silent for 2.5 to 2.8 s (3 of 3).

**Cause:** the SDK gives up UDP before TURN has connected.

**Fix:** UDP that still delivers is kept until a path test has passed through TURN. In Chromium, the longest gap behind such a firewall fell from 2.4 to 0.3 s, in one run each.

The Go client left a path that is too narrow for video without any test, and was silent for 4 s at each try of a shut TURN. It now first sends TURN a binding request, which needs no credentials. A TURN that answers that and then refuses the allocation still costs it those seconds. Only a node at its limit does so.

**Test:** `web/test/transport.test.js`: "trying a TURN that cannot be reached costs no silence", and the case `small-packets-and-turn-closed` of `tools/viewer/firewalls`. For the Go client, `TestANarrowPathIsKeptWhileTURNIsTriedInVain` in `client`, which failed without the fix, and `TestANarrowPathIsLeftForTURN`.

**Cost:** the move to TURN waits for one WebSocket and that test. If they take over 8 s, the lesson stays on UDP, and tries again after 30 s or more.

**What failed:** the connection's own credentials cannot serve the test, since they open allocations for only two minutes. It takes those of `/v1/check`.
