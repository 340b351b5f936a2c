# Some runs on hard links were worse than the manual's figures

**State:** open.

**Found by:** the project's own measurements, run by a model.

**How it showed:** [slides on two lossy links](../two-lossy-links.md) once froze 5% of the time, against 2%. [One voice of 21](../dtx.md) had 8% concealed, and the rest under 0.6%.

**Cause:** not traced.

**Fix:** none. Redundancy for the small encoding has not been tried.

**Test:** none. Each showed once, in a browser.
