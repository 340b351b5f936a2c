# With addresses on several devices, a relay dropped most late resends on all but one

**State:** fixed. No release had it.

**Found by:** a model that tested the change to [reading one device's queue](resends-leave-late.md#winning-the-repair-back).

**How it showed:** four viewers, each behind a device with an idle queue, asked for about 850 packets that were 320 ms old. They got 416, 120, 108 and 109. Before that change, they got 287 to 342 each. TURN lost resends in the same way. None left late.

**Cause:** a sender may wait for only one reading in a while, and that now covered one device. For the others it went by old readings, whose age takes up to 100 ms off a resend's time.

**Fix:** once resends have left by two devices, every reading covers all. The four viewers then got 286 to 369.

**Cost:** such a relay lists all of its devices at each reading again, until it restarts.

**Test:** `TestOneReadingServesEveryDeviceThatResendsLeaveBy` in `internal/dataplane/udp/backlog`, which failed without the fix.
