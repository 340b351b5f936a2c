# At the whole peak, resumes are late and joins are slow

**State:** open.

**Found by:** [the runs on forty relays](../whole-peak.md).

**How it showed:** 706 of 177,853 checks of a resume failed, and the worst took 20 s. Without one lagging load generator it was 75, and 4.1 s. With a zone lost in the rush, 3,556 failed, the worst took 35 s, and 361 joins failed.
In the only run with the store on the relays, it lost its quorum for good.

**Cause:** in part, [full networks](full-network-moves-rooms.md) and [an overloaded store](rush-keeps-the-store-down.md). The machines' hosts also took up to half of their time.

Version 0.6 then ran with default settings, and collapsed in the rush's first 5 s under its clients' own retries.

**Fix:** [dials wait in line](../waiting-is-free.md), [the store has its own machines](../store-apart.md), and [one write moves a relay's rooms](../succession.md). With [one limit on intake](../intake.md), [one rule for the line](../here-or-not-now.md) and [relief](../relief.md), nobody failed or was refused in the last five runs. [What still stands in the way](../peak-after-0.7.md#what-stands-in-the-way) has the next steps.

**Test:** none in `make test`. `tools/rig/peak` plays it on many machines.
