# A clock that was set back delayed a reconnect by 22 s

**State:** fixed

**Found by:** A model-run outside test of an earlier release in browsers.

**How it showed:** After a student's clock was put back ten minutes, a change of network cost 22 s.

**Cause:** Relays order a client's dials by the age of its stay, which the SDK took from the time of day. Each new dial passed for an overtaken one.

**Fix:** The age follows the page's own clock, and the time of day only where that jumps ahead, as after a sleep (`web/sdk/age.js`).

**Test:** `web/test/relays.test.js`: "each dial is older".

**Cost:** None.

**What failed:** The page's own clock alone was not tried: it stands still in a sleep, so a laptop that woke would pass for newer than the phone that had replaced it.
