# Checks feed the loss that sets them off

**State:** fixed.

**Found by:** the rehearsal of `peak` at a tenth of its size ([forty relays](../forty-relays.md)). A model-run outside test under load then showed it on one machine.

**How it showed:** sixty pairs on five relays, each relay allowed 1.25 times the packets a second of the calm. After one outage of 1 s, checks to each person went from 6.5 to 60 a second and stayed there.
A third of the sound was late, and rooms moved 23 and 54 times from 20 to 40 s after the outage.

**Cause:** one silence of 250 ms made the owner and the standby check every 40 ms for a second, and a silence of 180 ms renewed that second. The checks' own loss made such silences, so it never ended.
The standby summed its replies over those spells, and took the room from the relay with the longer queue.

**Fix:** a `vigil` on each side, in `internal/control/signal/vigil.go`. The checks between silences are rationed to 2 s in a row and a sixteenth of the time, and rest for 10 s once that is spent. In a rest the owner checks no faster than in the calm,
and reports only a silence of 750 ms. The standby checks only on a report, and sums nothing. One long outage spends only the second after it.

**Test:** `TestProbesGetFewerAsLossLasts` in `internal/control/signal`. Two beside it hold that a cut is still proven in a rest, and that one outage starts none. At 60% loss the two relays send 47 checks a second at first and 12 later, against 8 in the calm. In the outside test's case the checks were back at 6.5 a second within 10 s, and no room moved after that.

**Cost:** an owner that is cut from a client in a rest is found 0.5 s later, and one that flaps only when the rest ends. Rooms can still move in the first seconds of such an overload: 6 of 60 did in one run.

**What failed:** a rest once a run of silences had lasted 1.5 s, doubled from 2 to 16 s. It passed the outside test's case. But at 60% loss most runs break off sooner and start afresh, so the two relays still sent 15.3 checks a second, against 8.4 in the calm and 26.5 at first.
