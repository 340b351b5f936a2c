# A zone's fault can cost a gap of over 3 s

**State:** open.

**Found by:** the project's own measurements, run by a model.

**How it showed:** when a zone's loss filled the other relays to `capacity`, [one run of three](../zones.md#results-on-real-nodes) had a resume of 3.38 s. With a lossy zone, one viewer had a gap of over 3 s, and the slowest joins took 6 s.

**Cause:** not traced. The first run kept no logs.

**Fix:** none.

**Test:** none. Each showed in one run on real nodes, and with no cause there is no trigger to play. The simulator's `TestAFullClusterCarriesTheLossOfAZone` has the first fault, and resumes in time.
