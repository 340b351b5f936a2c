# Without a quorum, the SDK threw out a member who had returned

**State:** fixed

**Found by:** A model-run outside test of what browsers play.

**How it showed:** A student reloaded while the store had no quorum, and saw and heard the tutor again. About 24 s later the SDK fired `ended` with `unreachable`.

**Cause:** An owner without its store gives a readmitted client revision 0. The SDK took any dial with that revision, 20 s into a stay, for a join that had slept.

**Fix:** Once media has flowed, only 20 s of real sleep end such a stay.

**Test:** `web/test/relays.test.js`: "a member who has joined without a revision goes on dialling".

**Cost:** None.

**What failed:** Dropping the check after the join was ruled out by reasoning: a device that wakes with no revision could replace one that has joined meanwhile.
