# What is said during a stall of the uplink is left out of the export

**State:** open

**Found by:** A model tester, at a952c4fe.

**How it showed:** A Chromium student's uplink held its packets for 3.5 s, three times, and lost none. The archive had all 10.5 s of that sound, and the export had 0.1 to 3.6 s. The manifest listed no gap there, and `export` exited 0. That was 3 runs of 3, and 7 stalls of 9. With no stall, or stalls of 1.5 s, nothing was missing.

**To repeat it:** Record a lesson in which a member sends a steady tone through a proxy. Have the proxy hold the uplink for 3.5 s and then release it all. Raise the tone's pitch meanwhile. Compare the length of that pitch in the segments and in the export.

**Cause,** by reading: `least.add` in `internal/client/endpoint/capture.go` forgets the least transit after 2 to 4 s without a packet. The burst's first packet is then dated by its arrival. `captured` never goes back, so the whole burst gets that time, as does `Frame.Captured` for any Go program. `saveSound` in `recording/export.go` drops it as an overlap. `history.gaps` hides the hole, since the next segment follows.
